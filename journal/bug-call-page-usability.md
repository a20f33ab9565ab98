# The call page's pauses, file list, focus and end

A model that tried the page as a new user reported six faults. Each was reproduced in Chromium before its fix. `web/test/browser/call-page-usability.test.ts` has the steps.

| Fault | Cause | Fix |
|---|---|---|
| A paused file read "Sending" | The batch's line knew no settings | It names who has paused, or counts the paused files |
| A reload listed 27 of 60 files | A node repeats 8 KiB of earlier outcomes | The page logs finished transfers |
| Questions, errors and "Not delivered yet" outlasted the call | Nothing observed the end | A question has a condition, and closes when that fails. A message reads "Delivery not confirmed", because only its receipt may have been lost |
| Pause lost the focus; Escape did not close More | The button was replaced, and a row that moves is blurred | The focus moves to the new button, or else to the row. It never moves to a button that was there before, such as Cancel |
| Cancel did not ask | | It asks for every size. A threshold would make the button unpredictable |
| A deleted file was "on that device" | The page could not tell the two apart | The log notes that this browser has held the file |

**Wrong guesses.** The first test used 80 short names, and the unfixed page listed them all: the node's limit is in bytes, not files. The test now uses long names.
The first log was in localStorage as well as IndexedDB, like the chat. At about 250 bytes a file, a hundred calls of 200 photos in a week would fill the 5 MB that also hold mute and pause on a full disk.
It is now in IndexedDB, and only what is unsaved when the page closes goes to localStorage. Raising the node's limit was rejected, because every rejoin on a slow link would pay for it.
