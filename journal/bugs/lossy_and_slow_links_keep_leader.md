# A leader with lossy links to some followers and slow links to the others kept its view

- **Found by:** A tester model.
- **Symptom:** Pipelined writes timed out, although the other three replicas had healthy links among them.
- **Cause:** Loss and delay were tested on different majorities, and each test passed.
- **Fix:** The round trip that decides on a resignation is also taken over the reliable links alone.
- **Limits:** A replica behind the same links may lead for a second first.
- **Test:** `PoorLinkScenario.LeaderWithLossyAndSlowLinksIsReplaced`.
