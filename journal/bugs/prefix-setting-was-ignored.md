# A number that was set for a prefix was ignored where a constant is needed
- **Found by** the check of clients. In a list, in `.prefix()`, as a pattern's port and after `forget`, the default stood in silence. 0.4.0 has it, and no built-in rule is affected.
- **Cause.** Those places evaluate constants, which held the default alone.
- **Fix.** Once the settings are applied, such a param is no constant, and using it as one is an error that names the place. Rules that 0.4.0 stored still load as they were.
- **Test.** `commands/number-for-a-prefix-is-ignored-in-silence.py`, which fails without the fix.
