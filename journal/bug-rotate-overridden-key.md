# `rotate` reports success for a key that it does not control

**Found by** an independent model tester.

**How it showed.** The cluster file named the operator's own `admin-key`. The rotation completed, and the old key still worked.

**Cause.** The setting silently outranked the keyring.

**Fix.** `rotate` refuses a kind for which any node has its own secret or authority, and changes nothing.

**Cost.** Such a cluster must name the kinds to rotate.

**Tests.** `TestRotationOfAKeyThatTheClusterFileReplacesFails`.
