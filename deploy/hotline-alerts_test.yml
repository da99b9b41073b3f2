# Run with: promtool test rules deploy/hotline-alerts_test.yml
rule_files: [hotline-alerts.yml]
tests:
  - name: the active instance fails, and later the standby that has taken over loses its network
    interval: 1m
    input_series:
      - {series: 'up{job="mist-hotline",hotline="relief",instance="a"}', values: 1x4 0x20}
      - {series: 'up{job="mist-hotline",hotline="relief",instance="b"}', values: 1x25}
      - {series: 'mist_hotline_online{job="mist-hotline",hotline="relief",instance="a"}', values: 1x4 stale}
      - {series: 'mist_hotline_online{job="mist-hotline",hotline="relief",instance="b"}', values: 0x4 1x9 0x10}
      - {series: 'mist_hotline_replicas{job="mist-hotline",hotline="relief",instance="b"}', values: 1x4 0x20}
      - {series: 'mist_hotline_takeover_blocked{job="mist-hotline",hotline="relief",instance="b"}', values: 0 1x3 0x20}
    alert_rule_test:
      - {eval_time: 2m, alertname: MistHotlineStandbyCannotTakeOver}
      - eval_time: 4m
        alertname: MistHotlineStandbyCannotTakeOver
        exp_alerts:
          - exp_labels: {severity: warning, hotline: relief, instance: b}
            exp_annotations: {summary: b could not log in as its hotline.}
      - {eval_time: 4m, alertname: MistHotlineInstanceDown}
      - {eval_time: 9m, alertname: MistHotlineWithoutStandby}
      - {eval_time: 14m, alertname: MistHotlineDown}
      - eval_time: 8m
        alertname: MistHotlineInstanceDown
        exp_alerts:
          - exp_labels: {severity: warning, hotline: relief, instance: a, job: mist-hotline}
            exp_annotations: {summary: a does not answer.}
      - eval_time: 11m
        alertname: MistHotlineWithoutStandby
        exp_alerts:
          - exp_labels: {severity: warning, hotline: relief}
            exp_annotations: {summary: The callback requests of hotline relief are stored on one machine.}
      - eval_time: 17m
        alertname: MistHotlineDown
        exp_alerts:
          - exp_labels: {severity: critical, hotline: relief}
            exp_annotations: {summary: No instance of hotline relief takes calls.}
  - name: a hotline without a standby is healthy for 10 minutes, and then has every other problem
    interval: 1m
    input_series:
      - {series: 'up{job="mist-hotline",hotline="relief",instance="a"}', values: 1x50}
      - {series: 'mist_hotline_replicas{job="mist-hotline",hotline="relief",instance="a"}', values: 0x50}
      - {series: 'mist_hotline_storage_failing{job="mist-hotline",hotline="relief",instance="a"}', values: 0x10 1x40}
      - {series: 'mist_hotline_open{job="mist-hotline",hotline="relief",instance="a"}', values: 0x50}
      - {series: 'mist_hotline_calls_total{job="mist-hotline",hotline="relief",instance="a",result="closed"}', values: 0x10 1+1x40}
      - {series: 'mist_hotline_calls_total{job="mist-hotline",hotline="relief",instance="a",result="full"}', values: 0x10 1+1x40}
      - {series: 'mist_hotline_longest_wait_seconds{job="mist-hotline",hotline="relief",instance="a"}', values: 600x10 1000x40}
      - {series: 'mist_hotline_oldest_callback_seconds{job="mist-hotline",hotline="relief",instance="a"}', values: 3600x10 90000x40}
      - {series: 'mist_hotline_membership_expiry_timestamp_seconds{job="mist-hotline",hotline="relief",instance="a"}', values: 9000000x10 90000x40}
    alert_rule_test:
      - {eval_time: 45m, alertname: MistHotlineWithoutStandby}
      - {eval_time: 10m, alertname: MistHotlineStorageFails}
      - eval_time: 45m
        alertname: MistHotlineStorageFails
        exp_alerts:
          - exp_labels: {severity: critical, hotline: relief, instance: a}
            exp_annotations: {summary: a cannot write its profile.}
      - {eval_time: 10m, alertname: MistHotlineClosedToCallers}
      - eval_time: 45m
        alertname: MistHotlineClosedToCallers
        exp_alerts:
          - exp_labels: {severity: warning, hotline: relief}
            exp_annotations: {summary: "Hotline relief has callers, but no operator."}
      - {eval_time: 10m, alertname: MistHotlineQueueFull}
      - eval_time: 45m
        alertname: MistHotlineQueueFull
        exp_alerts:
          - exp_labels: {severity: warning, hotline: relief}
            exp_annotations: {summary: The queue of hotline relief is full.}
      - {eval_time: 10m, alertname: MistHotlineWaitIsLong}
      - eval_time: 45m
        alertname: MistHotlineWaitIsLong
        exp_alerts:
          - exp_labels: {severity: warning, hotline: relief}
            exp_annotations: {summary: A caller of hotline relief has waited for over 15 minutes.}
      - {eval_time: 10m, alertname: MistHotlineCallbacksWait}
      - eval_time: 45m
        alertname: MistHotlineCallbacksWait
        exp_alerts:
          - exp_labels: {severity: warning, hotline: relief}
            exp_annotations: {summary: A callback request of hotline relief is over a day old.}
      - {eval_time: 10m, alertname: MistHotlineMembershipExpires}
      - eval_time: 45m
        alertname: MistHotlineMembershipExpires
        exp_alerts:
          - exp_labels: {severity: warning, hotline: relief, instance: a}
            exp_annotations: {summary: A membership of a expires within 7 days.}
