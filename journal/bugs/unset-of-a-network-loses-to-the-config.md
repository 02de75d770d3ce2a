# `--unset` of a network lost to the config
**Found by** a check of the operator's tools.

**How it showed.** `rules apply --config FILE --unset network:old` changed nothing, so that network's attackers stayed off the block list.

**Cause.** `--unset` took only `set` out of the file.

**Fix.** It takes out all three keys that make settings.

**Test.** `unset_takes_out_the_files_networks_and_port_blocks`.
