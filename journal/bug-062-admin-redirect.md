# Bug 62: through a redirect, `sessions end` and `create` exit 0 and do nothing

**Found by** an independent model tester, at bfc521f.

**How it showed.** `--admin-url http://...` reached a proxy that answers 301. The commands succeeded, and no session changed.

**Cause.** Go repeats a DELETE or POST as a GET after 301, 302 or 303, and that GET succeeded.

**Fix.** The API client follows only a redirect that keeps the method. Any other fails with the address to use.

**Cost.** None.

**Tests.** `TestRedirectedCallKeepsItsMethodOrFails`.
