# Files that an offline device has accepted when its call is ended

An operator's end closes a leg at once unless the registry knows of an upload, a departure intent or a recording. An offline device's queued files then fail, explicitly, and stay on the device.
The fix is a departure that waits for the device. It was not built, because format 5 has no command for it, and every way around that was worse.

| Option | Problem |
|---|---|
| A field of the end command that names the legs to keep | Released replicas would ignore it and diverge, so it needs format 6 |
| The leader proposes the device's departure intent first | The webhooks would say `user_left` for an operator's end, and the device's own next intent would end the session before its offers |
| A placeholder upload, from the leader or the device | It is a transfer in the API and at released devices. From the device, it makes every leg open the bucket |
| The leader defers the end until the device returns | The call would not have ended, and a new leader would not know of it |
| An upload over HTTP after the session's end | A second upload protocol in both SDKs, outside the registry's quota, fence and webhook |

The first is the right one for the next format. The leader should name only legs whose device is neither connected nor closed, so that a closed tab delays nothing.
