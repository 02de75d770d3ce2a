# The forwarder did not know files that keep their extension
**Found by** the check of the forwarder's fixes (`delivery/forward-repeats-all-after-a-torn-line.py extension`).

**How it showed.** logrotate's `extension .json` names a rotated file `eve.1.json`. With its state gone, the forwarder wrote the whole log again.

**Cause.** It looked only for names that begin with `eve.json`, also after `copytruncate` or a kill.

**Fix.** A number before the extension counts too. Names that belong to another forwarder in the folder, such as `eve-2.json`, do not.

**Test.** `a_rotated_file_may_keep_its_extension_…` in `crates/forward/tests/forward.rs`.

**Left.** An export that is named `eve-20270107.json` has the name and the bytes that logrotate's `dateext` and `extension` give a rotated file. A forwarder with no state cannot tell which it is,
and either guess repeats or skips alerts, so it stops and asks for `--from` (`delivery/forward-takes-*`).
