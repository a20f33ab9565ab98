# Bug 26: `send ../x` below a symbolic link sends another file

**Found by** an independent model tester, at bfc521f.

**How it showed.** In a working directory that the shell had entered through a link, `send ../report.txt` and `Session.SendFile` sent another file than
`cat ../report.txt` shows. `receive link/../out` wrote to `./out`.

**Cause.** `filepath.Abs`, `Join` and `Clean` remove `..` lexically, and `Abs` starts from `$PWD`. The kernel follows the link first.

**Fix.** `hostpath.ResolveParents` resolves the links up to the last `..`, for sources, directories of sources and the directory store. Other paths stay as they
are, so stored locators still match, and a link to a file keeps its own name.

**Not changed.** Paths in node settings, and the directory of `generate`, stay lexical. An existing node would otherwise open another data directory after an upgrade.

**Cost.** None.

**Test.** `TestParentOfASymbolicLinkIsThatOfItsTarget`.
