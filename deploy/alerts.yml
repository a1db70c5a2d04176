# Example Prometheus rules for Tessel nodes, scraped as the job "tessel". The times suit slots of 4 s.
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
        expr: tessel_slot - tessel_finalized_slot > 5 and on (instance) tessel_phase{phase=~"running|waiting"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has finalized nothing for {{ $value }} slots. It is cut off, or the chain has stalled."

      - alert: TesselNotVoting
        expr: increase(tessel_votes_signed_total[2m]) == 0 and on (instance) tessel_is_validator == 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has signed no vote for minutes. /v1/status says why."

      - alert: TesselNotCatchingUp
        expr: delta(tessel_height[5m]) == 0 and on (instance) tessel_phase{phase=~"starting|catching_up"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is behind, and makes no progress. Check that it can reach its peers."

      - alert: TesselSlowFinality
        expr: histogram_quantile(0.9, rate(tessel_block_finality_seconds_bucket[10m])) > 4
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "At {{ $labels.instance }}, over a tenth of the blocks take more than a slot to become final."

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
        expr: increase(tessel_api_requests_total{status="500"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} failed to answer, most likely on a read of its disk. See its log."
