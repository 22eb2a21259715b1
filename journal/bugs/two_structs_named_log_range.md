# Two different structs were named `LogRange`

- **Found by:** An independent tester (a model).
- **Symptom:** In an unoptimized build, a learner aborted while it read a stored entry. The release binary inlines both
  constructors.
- **Cause:** The protocol and the proxy each defined `cidrel::LogRange`, and the linker kept one default constructor for
  both.
- **Fix:** The proxy's struct is `LogReadRange`.
- **Cost:** None.
- **Test:** The `asan` preset's library assertions stop at such an access. No test links an unoptimized build.
