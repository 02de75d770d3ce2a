# No ingress starts on a read-only spool
**Found by** the script `live/read-only-spool-stops-a-restart.py`. After a crash, every start failed, and all saved alerts waited.

**Cause.** A start forgave only a disk that hangs.

**Fix.** It also forgives one that is read-only, full or broken, and takes its lock once it can. It still reads what is there. Where no lock can be made, the kernel's word on a process proves its end.

**Test.** `ingresses_follow_each_other_on_a_disk_that_is_read_only`
