# Prometheus alert rules for `mist hotline`. They expect every instance to be scraped as job "mist-hotline", with a label "hotline"
# that an instance and its standby share. docs/hotline.md says what to do about each alert.
groups:
  - name: mist-hotline
    rules:
      - alert: MistHotlineDown
        expr: max by (hotline) (up{job="mist-hotline"} * 0) unless max by (hotline) (mist_hotline_online) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No instance of hotline {{ $labels.hotline }} takes calls."
      - alert: MistHotlineInstanceDown
        expr: up{job="mist-hotline"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: MistHotlineWithoutStandby
        expr: max by (hotline) (mist_hotline_replicas) == 0 and count by (hotline) (up{job="mist-hotline"}) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The callback requests of hotline {{ $labels.hotline }} are stored on one machine."
      - alert: MistHotlineStandbyCannotTakeOver
        expr: max by (hotline, instance) (mist_hotline_takeover_blocked) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not log in as its hotline."
      - alert: MistHotlineStorageFails
        expr: max by (hotline, instance) (mist_hotline_storage_failing) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its profile."
      - alert: MistHotlineClosedToCallers
        expr: sum by (hotline) (increase(mist_hotline_calls_total{result="closed"}[10m])) >= 3 and max by (hotline) (mist_hotline_open) == 0
        labels: {severity: warning}
        annotations:
          summary: "Hotline {{ $labels.hotline }} has callers, but no operator."
      - alert: MistHotlineQueueFull
        expr: sum by (hotline) (increase(mist_hotline_calls_total{result="full"}[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The queue of hotline {{ $labels.hotline }} is full."
      - alert: MistHotlineWaitIsLong
        expr: max by (hotline) (mist_hotline_longest_wait_seconds) > 900
        labels: {severity: warning}
        annotations:
          summary: "A caller of hotline {{ $labels.hotline }} has waited for over 15 minutes."
      - alert: MistHotlineCallbacksWait
        expr: max by (hotline) (mist_hotline_oldest_callback_seconds) > 86400
        labels: {severity: warning}
        annotations:
          summary: "A callback request of hotline {{ $labels.hotline }} is over a day old."
      - alert: MistHotlineMembershipExpires
        expr: min by (hotline, instance) (mist_hotline_membership_expiry_timestamp_seconds) - time() < 7 * 86400
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A membership of {{ $labels.instance }} expires within 7 days."
