# An upgrade from 0.4.0 changed what a stored `--set` means
**Found by** a check with `ignore_users=a\x41\x42`.

**Cause.** Escapes were read whatever release had stored the setting.

**Fix.** Rules stored up to 0.4.0 read them as letters.

**Test.** `a_setting_of_0_4_has_no_escapes`.
