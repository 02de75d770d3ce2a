# A withdrawn incident stayed active at the receiver

**Found by** the check of a record of clients' requests.

**How it showed.** No line ended an incident whose provisional alert was withdrawn, or that was silenced.

**Cause.** Only incidents that were still listed were compared.

**Fix.** The forwarder keeps the last line of each open incident, and sends it as `withdrawn` once that is no longer listed. It also refuses another cluster, unless that was restored.

**Test.** `receivers::an_incident_is_sent_once_and_again_when_it_changes`.
