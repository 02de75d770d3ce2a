# An idle session on a high port escapes its pattern
What this leaves open is taken up by [following TCP by its numbers](../tcp-by-its-numbers.md).

- **Found by** the check of rules. After 310 s of silence, a pattern on port 50050 no longer matched for a client on port 40000. 0.4.0 has it.
- **Cause.** In mid-stream the lower port is the server, and only its patterns are searched.
- **Weighed, and not built.** Reversing the session when only the higher port has patterns. A client that happens to use that port would then lose its logins to swapped roles. Searching both ways needs both ports in the saved conversation, which changes its format.
- **Test.** `verdicts/idle-session-*`.
