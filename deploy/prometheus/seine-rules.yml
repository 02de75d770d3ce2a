# Every keeper reports the cluster's figures, so the rules take the maximum over a job.
# Give each cluster a job of its own, with a name that starts with "seine".
groups:
  - name: seine
    rules:
      - alert: SeineUnreachable
        expr: >-
          max by (job) (up{job=~"seine.*"})
          unless on (job) (seine_cluster_reachable == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No keeper gets an answer from control, so nothing is accepted or saved.

      - alert: SeineWaitingForKeeper
        expr: max by (job) (seine_replica_awaited_keepers) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: >-
            Restarted keepers wait for one that is down, which `seine status` names. Start it, or
            if it is gone for good, run `seine keepers presume-lost NAME`.

      - alert: SeineNotKeepingUp
        expr: max by (job) (seine_cluster_keeping_up) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Alerts are late or may be missing. `seine status` says why.

      - alert: SeineRefusingPackets
        expr: max by (job, reason) (rate(seine_cluster_packets_refused_total[1m])) > 0
        labels: { severity: warning }
        annotations:
          summary: Ingress refuses packets as {{ $labels.reason }}, and they are not inspected.

      - alert: SeineKernelDrops
        expr: max by (job, source) (rate(seine_source_kernel_drops_total[1m])) > 0
        labels: { severity: warning }
        annotations:
          summary: The kernel drops frames of {{ $labels.source }} before ingress reads them.

      - alert: SeineReplicasMissing
        expr: >-
          max by (job, group) (seine_group_members_caught_up)
          < max by (job, group) (seine_group_members)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The group {{ $labels.group }} has fewer copies than it should.

      - alert: SeineStateNearLimit
        expr: max by (job) (seine_cluster_state_limit_ratio) > 0.8
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A node's state is near its memory limit, at which ingress refuses packets.

      - alert: SeineNodeNotReady
        expr: seine_node_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /readyz says why."

      - alert: SeineCredentialExpiring
        # A credential should be renewed while it has two years left; see docs/security.md.
        expr: seine_node_credential_expiry_timestamp_seconds - time() < 2 * 365 * 86400
        labels: { severity: warning }
        annotations:
          summary: Renew the credential of {{ $labels.instance }} with `seine grant`.

  # One rule for each kind of problem that `seine status` lists. docs/monitoring.md explains them.
  - name: seine-problems
    rules:
      - alert: SeineAlertsLate
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="alerts_late"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Alerts wait for a worker node or for the store. `seine status` says for which.

      - alert: SeineOverload
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="overload"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The cluster is too slow, so ingress refuses frames.

      - alert: SeineMemoryFull
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="memory_full"}) == 1
        labels: { severity: critical }
        annotations:
          summary: Memory for state is full on {{ $labels.subject }}, so frames are refused.

      - alert: SeineFloodRefused
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="flood_refused"}) == 1
        labels: { severity: critical }
        annotations:
          summary: A flood to or from {{ $labels.subject }} is refused, so attacks that start among it are missed.

      - alert: SeineSkippedMalformed
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="skipped_malformed"}) == 1
        labels: { severity: critical }
        annotations:
          summary: Malformed {{ $labels.subject }} were skipped, so alerts may be missing. Keep the logs and report it.

      - alert: SeineAlertsLost
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="alerts_lost"}) == 1
        labels: { severity: critical }
        annotations:
          summary: Saved alerts are lost, since most of the alert log's disks came back old or damaged.

      - alert: SeineTotalsUnknown
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="totals_unknown"}) == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The store has not reported to control since an election.

      - alert: SeineRestoreUnfinished
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="restore_unfinished"}) == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No alert is saved until `seine restore` has finished.

      - alert: SeineSourceLost
        expr: >-
          label_replace(
            max by (job, kind, subject) (seine_cluster_problem{kind="source_lost"}) == 1,
            "source", "$1", "subject", "(.*)")
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The source {{ $labels.source }} has lost its ingress or was stopped, so its traffic is unwatched and alerts may be waiting for it. Bring it back, or end it with `seine seal {{ $labels.source }}`.

      - alert: SeineSourceBehind
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="source_behind"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The source {{ $labels.subject }} holds time back, so all alerts are late.

      - alert: SeineSourceLate
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="source_late"}) == 1
        labels: { severity: critical }
        annotations:
          summary: Frames of {{ $labels.subject }} are refused as late, and they are not inspected.

      - alert: SeineFramesRefused
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="frames_refused"}) == 1
        labels: { severity: critical }
        annotations:
          summary: Frames of the tap {{ $labels.subject }} were refused, and they are not inspected.

      - alert: SeineFramesDropped
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="frames_dropped"}) == 1
        labels: { severity: critical }
        annotations:
          summary: Frames of {{ $labels.subject }} are dropped before ingress reads them.

      - alert: SeineFramesMissed
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="frames_missed"}) == 1
        labels: { severity: critical }
        annotations:
          summary: The tap {{ $labels.subject }} had no ingress for a while, and missed frames.

      - alert: SeineEventsWithheld
        # The problem can pass between two scrapes, but the count stays.
        expr: >-
          max by (job, kind, subject) (seine_cluster_problem{kind="events_withheld"}) == 1
          or on (job) max by (job) (delta(seine_cluster_withheld_events_total[1m])) > 0
        labels: { severity: critical }
        annotations:
          summary: Unanswered tries are kept from the rules because frames are lost, so scans may go unnamed.

      - alert: SeineRepliesUnseen
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="replies_unseen"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Most servers' replies pass no tap, so their logins go unread.

      - alert: SeineMirrorSampled
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="mirror_sampled"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The mirror passes only some frames, so honest hosts can be named for scans.

      - alert: SeineFramesUndecoded
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="frames_undecoded"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: Most frames of {{ $labels.subject }} are not decoded, so their traffic goes unwatched.

      - alert: SeineInterfaceDown
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="interface_down"}) == 1
        labels: { severity: critical }
        annotations:
          summary: The interface of {{ $labels.subject }} is down, so it sees no traffic.

      - alert: SeineClockOffset
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="clock_offset"}) == 1
        labels: { severity: warning }
        annotations:
          summary: The clock of {{ $labels.subject }} differs from the cluster's. Look at its time service.

      - alert: SeineSpoolFilling
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="spool_filling"}) == 1
        labels: { severity: warning }
        annotations:
          summary: The spool of {{ $labels.subject }} is more than half full. Frames are refused once it is full.

      - alert: SeineSpoolFailing
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="spool_failing"}) == 1
        labels: { severity: warning }
        annotations:
          summary: The ingress of {{ $labels.subject }} cannot write to its spool, so an outage would cost frames.

      - alert: SeineStandbyLost
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="standby_lost"}) == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: An ingress of {{ $labels.subject }} is silent. Saved alerts will wait for it at the tap's next gap or stop.

      - alert: SeineStandbyDiffers
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="standby_differs"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The ingresses of {{ $labels.subject }} do not get the same frames. A mirror has stopped, or a second link is not inspected.

      - alert: SeineTapSilent
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="tap_silent"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The tap {{ $labels.subject }} has fallen silent. Look at its mirror and cable.

      - alert: SeineNoLiveTap
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="no_live_tap"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No live tap is left, so no traffic is watched.

      - alert: SeineBuildMismatch
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="build_mismatch"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.subject }} runs another build than the cluster, and is refused."

      - alert: SeineGroupWithoutLeader
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="no_leader"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The group {{ $labels.subject }} has no leader. `seine status` says which keepers it needs.

      - alert: SeineKeeperDown
        expr: >-
          label_replace(
            max by (job, kind, subject) (seine_cluster_problem{kind="keeper_down"}) == 1,
            "keeper", "$1", "subject", "(.*)")
        for: 30s
        # Without a quorum nobody names it, and SeineUnreachable has yet to fire.
        keep_firing_for: 1m
        labels: { severity: warning }
        annotations:
          summary: The keeper {{ $labels.keeper }} is down.

      - alert: SeineKeeperDoubled
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="keeper_doubled"}) == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: A second keeper named {{ $labels.subject }} keeps starting. `seine status` says where.

      - alert: SeineKeeperForeign
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="keeper_foreign"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The keeper {{ $labels.subject }} has the data of another founding or restore, and is kept apart.

      - alert: SeineDiskFull
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="disk_full"}) == 1
        labels: { severity: critical }
        annotations:
          summary: The keeper {{ $labels.subject }} has a full disk. Make room on it.

      - alert: SeineReplicaStopped
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="replica_stopped"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The keeper {{ $labels.subject }} cannot go on with a replica. `seine status` gives the error.

      - alert: SeineDraining
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="draining"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Time is held for an upgrade that has not come, so all alerts wait.

      - alert: SeineUpgradeUndrained
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="upgrade_undrained"}) == 1
        labels: { severity: warning }
        annotations:
          summary: The build was changed without a drain, which may have cost verdicts.

      - alert: SeineRulesOutdated
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="rules_outdated"}) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The cluster runs the built-in rules of an earlier release.

      - alert: SeineDisksTight
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="disks_tight"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The keepers' disks are nearly full, which slows ingress.

      - alert: SeineNoWorkers
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="no_workers"}) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No worker node runs, so no packet is inspected.

      - alert: SeineShortOfWorkers
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="short_of_workers"}) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The pool wants more workers than have joined. Start more worker nodes.

      - alert: SeineWorkerNodeDown
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="worker_node_down"}) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The worker node {{ $labels.subject }} is down or cut off.

      - alert: SeineWorkerNodeStuck
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="worker_node_stuck"}) == 1
        labels: { severity: warning }
        annotations:
          summary: The worker node {{ $labels.subject }} does not advance, and gets no shards for now.

      - alert: SeineNoArchiver
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="no_archiver"}) == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: No archiver runs, so flow records wait on the worker nodes.

      - alert: SeineArchiverFailing
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="archiver_failing"}) == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: The archiver {{ $labels.subject }} cannot store or delete records.

      - alert: SeineRecordsGivenUp
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="records_given_up"}) == 1
        labels: { severity: warning }
        annotations:
          summary: Flow records are given up, so the history has a gap.

      - alert: SeineShardSlow
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="shard_slow"}) == 1
        labels: { severity: critical }
        annotations:
          summary: Shard {{ $labels.subject }} takes nearly all the time of its worker node, so all alerts wait.

      - alert: SeineWorkerNodeFailing
        expr: max by (job, kind, subject) (seine_cluster_problem{kind="worker_node_failing"}) == 1
        labels: { severity: critical }
        annotations:
          summary: The worker node {{ $labels.subject }} cannot load or run its shards, so all alerts wait. The status gives the error.
