# send ignored new metadata for a delivered file

**Found by** an independent model tester.

**Symptom.** `send --metadata` with a new value exited 0, and the API kept the old one.

**Cause.** It took over a recent transfer by path and digest alone, although the metadata is part of a transfer's identity.

**Fix.** The metadata must match too. Otherwise the file is sent again.

**Cost.** A change of only the metadata transfers the whole file again.

**Test.** `TestSendRepeatsAFileWithNewMetadata`.
