# Bug 74: a peer ended as unauthorized although it could have joined

**Found by** an independent model tester.

**How it showed.** A peer whose first token had a retired key ended while `Config.Token` was fetching a valid one. Behind a
proxy with one refusing node of three, 4% of new peers ended.

**Cause.** One refusal for each URL and two more were final, and followed each other within 50 ms. That ignored the fetch,
and assumed that a proxy gives successive dials to different nodes.

**Fix.** The instance waits up to 30 s for the first new token, which restarts the count. With one or two URLs, only 12
refusals are final. A random choice among three nodes then fails two joins in a million.

**Cost.** A token that really is wrong takes 12 dials to be reported behind a proxy, and 30 s if `Config.Token` then fails.

**Test.** `TestInstanceTriesTheTokenThatItIsFetchingBeforeItEnds` and `TestSingleURLIsTriedOftenEnoughForALoadBalancer` in
`internal/peer/engine`.
