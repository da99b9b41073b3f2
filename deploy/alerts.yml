# Prometheus alert rules. They expect the routers to be scraped as job "mist", and `mist probe` as job "mist-probe".
# docs/runbook.md says what to do about each alert.
groups:
  - name: mist
    rules:
      - record: mist:answering_router
        expr: |
          group by (instance, level, group, group_name, set) (mist_info * on (instance) group_left (set) mist_unlisted or on (instance) mist_info)
      # Each scrape target with its latest labels, and the time of its latest answer as the value. One that is down exports
      # nothing, so the rule repeats its own result. That outlasts an outage of Prometheus over a weekend.
      - record: mist:known_router
        expr: |
          topk by (instance) (1, max by (instance, level, group, group_name, set, retiring) (
            time() * (label_replace(mist:answering_router and on (instance) mist_retiring == 1, "retiring", "true", "", "") or on (instance) mist:answering_router)
              or on (instance) last_over_time(mist:known_router[3d])))
            and on (instance) up{job="mist"}
      - record: mist:expected_router
        expr: group by (instance, level, group, group_name) (mist:known_router{retiring=""})
      - record: mist:expected_group
        expr: max by (level, group, group_name) (mist:expected_router)
      # Most phones cannot use an unlisted portal, so it does not count for its region.
      - record: mist:ready_routers
        expr: count by (level, group) (mist_info and on (instance) mist_ready == 1 unless on (instance) mist_unlisted)
      # A router that was seen draining has 15 minutes to return, or to leave the targets.
      - alert: MistRouterDown
        expr: |
          ((up{job="mist"} == 0) * on (instance) group_left (level, group, group_name) mist:expected_router
            or on (instance) up{job="mist"} == 0)
            unless on (instance) (mist:known_router{retiring="true"} or last_over_time(mist_draining[15m]) == 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}{{ with $labels.level }} ({{ . }} group {{ $labels.group_name }}){{ end }} does not answer."
      - alert: MistRouterNotReady
        expr: mist_not_ready{cause!="draining"} * on (instance) group_left (level, group, group_name) mist:expected_router
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ({{ $labels.level }} group {{ $labels.group_name }}) is not ready: {{ $labels.cause }}."
      - alert: MistGroupDown
        expr: mist:expected_group unless on (level, group) mist:ready_routers
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No {{ $labels.level }} of group {{ $labels.group_name }} is ready:{{ range printf `count by (cause) (mist_not_ready and on (instance) mist_info{level=%q,group=%q})` $labels.level $labels.group | query | sortByLabel `cause` }} {{ .Labels.cause }}{{ else }} none answers{{ end }}."
      - alert: MistGroupWithoutRedundancy
        expr: mist:expected_group and on (level, group) (mist:ready_routers{level!="lighthouse"} == 1 or mist:ready_routers{level="lighthouse"} == 2)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "One more failure stops {{ $labels.level }} group {{ $labels.group_name }}."
      - alert: MistUnlistedSetDown
        expr: |
          count by (set) (mist:known_router{set!="",retiring=""})
            unless count by (set) (mist_unlisted and on (instance) mist_ready == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No portal of the unlisted set {{ $labels.set }} is ready, so its members cannot get past a block."
      - alert: MistNoLeader
        expr: mist:expected_group{level="lighthouse"} and on (group) sum by (group) (mist_leader * on (instance) group_left (group) mist_info{level="lighthouse"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Lighthouse group {{ $labels.group_name }} has no leader, so its phones can neither register nor ring."
      - alert: MistFrequentElections
        expr: (delta(mist_registry_term[15m]) > 5) * on (instance) group_left (level, group, group_name) mist:expected_router
        labels: {severity: warning}
        annotations:
          summary: "The group of {{ $labels.instance }} ({{ $labels.level }} group {{ $labels.group_name }}) keeps changing its leader."
      - alert: MistLinksDown
        expr: (mist_neighbors_healthy / mist_neighbors < 0.6) * on (instance) group_left (level, group, group_name) mist:expected_router
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ({{ $labels.level }} group {{ $labels.group_name }}) has lost many of its links."
      # Home 0 is the core. A Prometheus inside a region sees a cut as that home's absence.
      - alert: MistHomeUnreachable
        expr: max by (home) (mist_home_reachable and on (instance) mist:expected_router{level="lighthouse"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No lighthouse of another home has a link to {{ if eq $labels.home `0` }}the core{{ else }}home {{ $labels.home }}{{ end }}, which is down or cut off."
      - alert: MistOverload
        expr: (avg_over_time(mist_queue_delay_seconds[5m]) > 0.015) * on (instance) group_left (level, group, group_name) mist:expected_router
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ({{ $labels.level }} group {{ $labels.group_name }}) queues for so long that new calls are refused."
      - alert: MistCertificateExpiring
        expr: (mist_certificate_expiry_timestamp_seconds - time() < 30 * 86400) * on (instance) group_left (level, group, group_name) mist:expected_router
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ({{ $labels.level }} group {{ $labels.group_name }}) expires within 30 days."
      - alert: MistCertificateAboutToExpire
        expr: (mist_certificate_expiry_timestamp_seconds - time() < 3 * 86400) * on (instance) group_left (level, group, group_name) mist:expected_router
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ({{ $labels.level }} group {{ $labels.group_name }}) expires within 3 days, or has expired."
      - alert: MistWebSocketCertificateFails
        expr: (mist_websocket_certificate_failure == 1) * on (instance) group_left (level, group, group_name) mist:expected_router
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The public certificate of {{ $labels.instance }} ({{ $labels.level }} group {{ $labels.group_name }}) is missing, not renewed or not stored."
      - alert: MistReloadRefused
        expr: (mist_last_reload_successful == 0) * on (instance) group_left (level, group, group_name) mist:expected_router
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ({{ $labels.level }} group {{ $labels.group_name }}) refused a bundle or configuration, and runs the previous one."
      - alert: MistSnapshotFails
        expr: (mist_snapshot_failure == 1) * on (instance) group_left (level, group, group_name) mist:expected_router
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ({{ $labels.level }} group {{ $labels.group_name }}) cannot write to its disk."
      - alert: MistRevocationsUncommitted
        expr: count(mist_revocations_uncommitted == 1 and on (instance) mist:expected_router)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} routers hold a revocation list that some lighthouse group has not committed."
      - alert: MistTopologyBehind
        expr: (mist_topology_version < scalar(max(mist_topology_version))) * on (instance) group_left (level, group, group_name) mist:expected_router
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ({{ $labels.level }} group {{ $labels.group_name }}) lacks the newest topology, and so its revocations and keys."
      - alert: MistPeersRejected
        expr: (rate(mist_events_total{event="link_peer_rejected"}[10m]) > 0) * on (instance) group_left (level, group, group_name) mist:expected_router
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ({{ $labels.level }} group {{ $labels.group_name }}) keeps rejecting a revoked, expired or unknown certificate."
      # A replica with an empty disk reports moving slots too. They are a move only if the group's slots have changed,
      # or may have changed while Prometheus was down. A move continues while no member answers.
      - record: mist:moving_group
        expr: |
          max by (group) (mist:expected_router and on (instance) mist_registry_moving_slots > 0) and on (group) (
              mist:expected_router and on (instance) changes(mist_slots[15m]) > 0
              or last_over_time(mist:moving_group[15m])
              or mist:expected_group{level="lighthouse"} unless mist:expected_group offset 1m)
            or mist:moving_group and on (group) mist:expected_group{level="lighthouse"}
              unless on (group) (mist:expected_router and on (instance) mist_registry_moving_slots)
      # A group removes bindings only when their slots move, so only the counts since its last move are compared.
      - record: mist:move_timestamp_seconds
        expr: |
          time() * max by (group) (mist:expected_router and on (instance) changes(mist_slots[15m]) > 0 or last_over_time(mist:moving_group[15m]))
      # These keep each sample with the group of its time, because another group may reuse the address. Group IDs are per level.
      - record: mist:group_bindings
        expr: max by (group) (mist_registry_bindings * on (instance) group_left (group) mist:expected_router{level="lighthouse"})
      - record: mist:group_slots
        expr: min by (group) (mist_slots * on (instance) group_left (group) mist:expected_router{level="lighthouse"})
      # Around a move, a group keeps at least the share of its bindings that it keeps of its slots. Half of that allows for chance.
      - record: mist:min_bindings_after_move
        expr: |
          0.5 * max_over_time(mist:group_bindings[1h]) * (min_over_time(mist:group_slots[1d]) / max_over_time(mist:group_slots[1d]) < 1) >= 50
      # A group starts a new history only from three empty disks, so a change proves a loss even where the counts cannot.
      - record: mist:group_history
        expr: |
          max by (group) ((mist_registry_history_start_seconds > 0 and on (instance) mist_registry_complete == 1)
            * on (instance) group_left (group) mist_info{level="lighthouse"})
      - record: mist:group_recoveries
        expr: |
          max by (group) ((mist_registry_recoveries and on (instance) mist_registry_complete == 1)
            * on (instance) group_left (group) mist_info{level="lighthouse"})
      - alert: MistBindingsLost
        expr: |
          mist:expected_group{level="lighthouse"} and on (group) (
          max by (group) (mist_registry_bindings * on (instance) group_left (group) mist_info and on (instance) mist_registry_complete == 1)
            < 0.9 * max_over_time((
              max by (group) (mist_registry_bindings * on (instance) group_left (group) mist_info)
                unless on (group) last_over_time(mist:move_timestamp_seconds[1d] @ end()) >= time())[1d:1m])
          or max by (group) (mist_registry_bindings * on (instance) group_left (group) mist_info and on (instance) mist_registry_complete == 1)
            < mist:min_bindings_after_move
          or changes(mist:group_history[1h]) > 0
          or changes(mist:group_recoveries[1h]) > 0)
        labels: {severity: critical}
        annotations:
          summary: "Lighthouse group {{ $labels.group_name }} has lost bindings or was recovered by force. Its phones restore them within 15 minutes."
      - alert: MistMoveStalled
        expr: max by (group, group_name) (mist_info and on (instance) mist_registry_moving_slots > 0)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Lighthouse group {{ $labels.group_name }} has not finished moving its slots."
      - alert: MistClockWrong
        expr: (abs(mist_clock_offset_seconds) > 300) * on (instance) group_left (level, group, group_name) mist:expected_router
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} ({{ $labels.level }} group {{ $labels.group_name }}) differs from those of its neighbors."
      - alert: MistServiceFails
        expr: count by (kind, address, cause) (mist_service_failure and on (instance) mist:expected_router)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.kind }} at {{ $labels.address }} fails the check of {{ $value }} lighthouses: {{ $labels.cause }}."
  - name: mist-probe
    rules:
      - alert: MistPortalUDPBlocked
        expr: mist_probe_endpoint_failure{kind="portal"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The portal at {{ $labels.address }} does not answer {{ $labels.instance }} over UDP."
      - alert: MistPortalWebSocketFails
        expr: mist_probe_endpoint_failure{kind="websocket"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The WebSocket at {{ $labels.address }} fails the check of {{ $labels.instance }}: {{ $labels.cause }}."
      - alert: MistTURNServerFails
        expr: mist_probe_endpoint_failure{kind="turn"}
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "TURN server {{ $labels.address }} fails: {{ $labels.cause }}."
      # The probe exports a round until the next one ends, and a failing round takes over a minute.
      - record: mist:probe_success_timestamp_seconds
        expr: max by (instance, kind, group_name) (mist_probe_group_state{state="ok"}) * on (instance) group_left mist_probe_last_round_timestamp_seconds
      # It has no "for", because the cause may change from round to round.
      - alert: MistCallsFail
        expr: |
          mist_probe_group_state{state="failed"}
            unless on (instance, kind, group_name) last_over_time(mist:probe_success_timestamp_seconds[3m]) > time() - 180
        labels: {severity: critical}
        annotations:
          summary: "Test calls fail through {{ $labels.kind }} group {{ $labels.group_name }}: {{ $labels.cause }}."
      - alert: MistNoCallConnects
        expr: mist_probe_connected_calls == 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "No test call of {{ $labels.instance }} connects."
      - alert: MistCallsFailBetweenGroups
        expr: increase(mist_probe_path_failure_rounds_total[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "Test calls of {{ $labels.instance }} keep failing between groups that each work."
      - alert: MistProbeIncomplete
        expr: mist_probe_group_state{cause=~"no_identity|denied|superseded"}
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The probe cannot test {{ $labels.kind }} group {{ $labels.group_name }}: {{ $labels.cause }}."
      - alert: MistProbeOutdated
        expr: mist_probe_membership_expiry_timestamp_seconds - time() < 30 * 86400 or mist_probe_bootstrap_successful == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The memberships of {{ $labels.instance }} expire within 30 days, or no portal of its bootstrap file answers."
      - alert: MistProbeDown
        expr: up{job="mist-probe"} == 0 or absent(up{job="mist-probe"}) or time() - mist_probe_last_round_timestamp_seconds > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A probe is missing, or places no test calls."
