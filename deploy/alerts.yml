# Prometheus rules for Tessel nodes, scraped as the job "tessel". The times suit slots of 4 s.
# `cargo xtask monitoring` sees each of them fire, and stay quiet, on real nodes.
groups:
  - name: tessel
    rules:
      - alert: TesselFork
        expr: tessel_phase{phase="halted"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds proof of a fork and has stopped. Credit nothing, and save /v1/evidence."

      - alert: TesselDown
        expr: up{job="tessel"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: TesselNotFinalizing
        expr: tessel_slots_since_final > 5 and on (instance) tessel_phase{phase=~"running|waiting"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has finalized nothing for {{ $value }} slots. It is cut off, or the chain has stalled."

      - alert: TesselWaitsForWitnesses
        expr: tessel_awaited_validators > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot rule out old disks, and waits for {{ $value }} validators. Start them, or vouch for its disk if that was not restored, wiped, replaced or given a history."

      - alert: TesselNotVoting
        expr: >-
          increase(tessel_votes_signed_total[2m]) == 0
          and on (instance) (tessel_is_validator == 1 or on (instance) tessel_signer{state="unreachable"} == 1)
          unless on (instance) (tessel_own_votes{state="no_quorum"} == 1 or tessel_phase{phase="halted"} == 1)
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has signed no vote for minutes. `tessel status` says why."

      - alert: TesselUnheard
        expr: tessel_own_votes{state="unheard"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No peer answers {{ $labels.instance }}, so its votes are lost. Check its firewall and its address."

      - alert: TesselValidatorsMissing
        expr: >-
          sum by (instance) (tessel_validators{presence=~"silent|up"})
          > on (instance) (sum by (instance) (tessel_validators) - on (instance) tessel_quorum) / 2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} finds {{ $value }} validators not voting, over half of what the chain can spare. `tessel status` names them."

      - alert: TesselIncompatiblePeers
        expr: tessel_incompatible_validators > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot talk with the release of {{ $value }} validators. Upgrade whichever is older."

      - alert: TesselNotCatchingUp
        expr: delta(tessel_height[5m]) == 0 and on (instance) tessel_phase{phase=~"starting|catching_up"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is behind, and makes no progress. Check that it can reach its peers."

      - alert: TesselSlowFinality
        expr: histogram_quantile(0.9, rate(tessel_block_finality_seconds_bucket[10m])) > on (instance) tessel_slot_seconds
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "At {{ $labels.instance }}, over a tenth of the blocks take more than a slot to become final."

      - alert: TesselSlowDisk
        expr: tessel_slow{cause=~"sync|store"} == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The disk or the remote signer of {{ $labels.instance }} is slow ({{ $labels.cause }}). Give it a local SSD that nothing else keeps busy."

      - alert: TesselSlowProcessor
        expr: tessel_slow{cause=~"stolen|throttled|crowded|overloaded"} == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of processor time ({{ $labels.cause }}). Give it fast cores of its own, with no quota."

      - alert: TesselWrongClock
        expr: tessel_slow{cause=~"clock"} == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from its peers'. Keep it by NTP."

      - alert: TesselBadLink
        expr: tessel_slow{cause=~"loss|congestion"} == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The link of {{ $labels.instance }} is bad ({{ $labels.cause }}). Have it mended, or set pace_mbit_s below its bandwidth."

      - alert: TesselSkippedRounds
        expr: delta(tessel_height[15m]) < 0.9 * delta(tessel_finalized_round[15m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "As {{ $labels.instance }} sees it, over a tenth of the rounds have no block. Their leaders are down or cut off."

      - alert: TesselNewOffender
        expr: delta(tessel_culprits[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has new evidence against a validator. Check that it is not one of yours."

      - alert: TesselApiOverloaded
        expr: >-
          rate(tessel_api_answers_total{outcome="busy"}[5m]) > 1
          or sum without (quota) (rate(tessel_api_evictions_total[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is turning clients away. Add followers, or raise the limits under [api]."

      - alert: TesselApiFailing
        expr: increase(tessel_api_failures_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} failed to answer, most likely on a read of its disk. See its log."

      - alert: TesselDiskFilling
        expr: min by (instance) (tessel_disk_days_left) < 14
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A disk of {{ $labels.instance }} will be full in {{ $value | humanize }} days. Add room, or move its eras to another disk."

      - alert: TesselHistoryCutShort
        expr: tessel_unfit_blocks > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has given up {{ $value }} of the last day's blocks for want of room. Make room, and it fetches them again, or set keep_hours."

      - alert: TesselFewCopies
        expr: tessel_era_fewest_copies <= tessel_era_keepers / 2
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} finds an era that only {{ $value }} validators keep whole. Bring back those that are down, and export it."

      - alert: TesselHistoryLacking
        expr: tessel_lacking_blocks > 0 and delta(tessel_lacking_blocks[5m]) >= 0 unless on (instance) tessel_phase{phase=~"starting|catching_up"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} should keep {{ $value }} blocks that it cannot get. Its log names them: start a node that has them, or import them."
