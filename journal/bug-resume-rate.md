# New sessions used up the hellos of resuming peers

An independent model tester found by reading that new sessions and resumes shared `resume-rate` equally, although joined sessions are promised their service.
`TestNewSessionsLeaveHellosForResumes` showed it. A resume may now borrow half a second of tokens, and new sessions wait until those are repaid. The rate is the same, and the burst of resumes half as large again.

**Cost.** New sessions get no hello while resumes use the whole rate, and for up to half a second afterwards.
