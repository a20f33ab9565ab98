# An application in the background

**Problem.** A model that tried release cea17701 as a customer froze the technician's page for 25 s to imitate a screen lock. The expert was advised to find a better signal.
A phone first stops the camera and then suspends the application, so the cause must be sent before the silence and must outlast it.

| Option | Result |
|---|---|
| A new `Reason` | Not built. Reasons select recovery steps, expire 2 s after their heartbeat, and are stored in attempts and freezes. An earlier peer or node would need a translation |
| A choice in the `Intent` | Not built. It would reach an expert who reloads, but needs a commit that a phone may have no time for, and a rule for the next instance |
| A message of the call page | Not built. Each application would repeat it, and an SFU would not replay it for a late viewer |
| The camera's detail text alone | It expires after 7 s and accompanies only `capture_stalled`. Kept as a supplement |
| **A heartbeat flag that holds until the next heartbeat** | Chosen. It only annotates a status that is already `recovering` or `degraded`, so it cannot make a frozen picture `healthy` or change a recovery. Earlier peers skip the field |

**A hidden tab on a computer keeps its camera.** With the plain visibility as the flag, each later outage of such a tab would be attributed to the background. Sending it only after the camera has
stopped is too late for a page that is frozen at once. So the flag is sent for the first 10 s, and afterwards only while the camera has a fault. The 10 s are a guess: no phone was available.
The remaining error is a real outage that starts within those 10 s. The rule is in the engine, so an application passes only its visibility.

**Evidence.** In the simulation, direct and through an SFU with three viewers, the flag was set at each of 30 samples through a suspension of 90 s, and never while `healthy`.
In Chromium, a hidden page whose camera a script stops, and whose browser is then suspended, gave the expert the new text in both phases.
The first test froze the page through DevTools, and failed 2 of 20 runs. A trace of 16 more showed the cause: in 2, Chromium resumed the page by itself. Both showed `peer_absent` for under 0.5 s first, so a freeze can
also look like a closed page. The flag is not shown with that reason, because closing a tab hides it first. The test now stops the browser's processes.

**The wake lock** is requested again at each change of visibility or status and at each click, because a browser releases it with a hidden page and may refuse it before a gesture.
