# Retention hid another cluster's log

**Found by** the check of deployment, config files and feeds.

**How it showed.** A forwarder ran once against another cluster, which had dropped its last offset. It appended 30 foreign alerts, and then refused its own cluster. The API took the foreign mark too.

**Cause.** A mark was an offset and a time of saving. With that alert gone, there was nothing to compare, and the mark passed. The forwarder had a second copy of that rule, and a provisional cursor had no mark at all.

**Fix.** A mark has an *origin*: a digest that names the cluster, and control's era. While the alert is kept, its time decides, and after that the origin does. The era tells a restored copy or a new founding, which have the same secret. A cluster made from a backup takes foreign marks before that backup's end. The forwarder now asks the log, as the API does. Provisional cursors carry the era. A position of an earlier release gets its origin at its first start.

**What does not work.** The era alone would refuse a sound reader after a restore from a backup. Control remembers 256 eras, so a reader that retention has overtaken, and that was away for more, is refused.

**Test.** `places::retention_hides_neither_another_cluster_nor_a_copy_of_the_own`.
