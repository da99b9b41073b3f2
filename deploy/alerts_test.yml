# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a lighthouse group loses one member, and then the others
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x4 0x60}
      - {series: 'up{job="mist",instance="b"}', values: 1x29 0x60}
      - {series: 'up{job="mist",instance="c"}', values: 1x39 0x60}
      - {series: 'mist_not_ready{instance="c",cause="no_quorum"}', values: _x30 1x9 stale}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x4 stale}
      - {series: 'mist_ready{instance="a"}', values: 1x4 stale}
      - {series: 'mist_leader{instance="a"}', values: 1x4 stale}
      - {series: 'mist_info{instance="b",level="lighthouse",group="1",group_name="x"}', values: 1x29 stale}
      - {series: 'mist_ready{instance="b"}', values: 1x29 stale}
      - {series: 'mist_leader{instance="b"}', values: 0x4 1x24 stale}
      - {series: 'mist_info{instance="c",level="lighthouse",group="1",group_name="x"}', values: 1x39 stale}
      - {series: 'mist_ready{instance="c"}', values: 1x29 0x9 stale}
      - {series: 'mist_leader{instance="c"}', values: 0x39 stale}
    alert_rule_test:
      - {eval_time: 25m, alertname: MistNoLeader}
      - {eval_time: 25m, alertname: MistGroupDown}
      - eval_time: 25m
        alertname: MistGroupWithoutRedundancy
        exp_alerts:
          - exp_labels: {severity: warning, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: One more failure stops lighthouse group x.}
      - eval_time: 35m
        alertname: MistNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: "Lighthouse group x has no leader, so its phones can neither register nor ring."}
      - eval_time: 35m
        alertname: MistGroupDown
        exp_alerts:
          - exp_labels: {severity: critical, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: "No lighthouse of group x is ready: no_quorum."}
      - eval_time: 35m
        alertname: MistRouterNotReady
        exp_alerts:
          - exp_labels: {severity: warning, instance: c, cause: no_quorum, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: "c (lighthouse group x) is not ready: no_quorum."}
      - eval_time: 10m
        alertname: MistRouterDown
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, job: mist, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: "a (lighthouse group x) does not answer."}
      - eval_time: 60m
        alertname: MistGroupDown
        exp_alerts:
          - exp_labels: {severity: critical, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: "No lighthouse of group x is ready: none answers."}
  - name: one router misses a renewal
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="b"}', values: 1x60}
      - {series: 'mist_info{instance="b",level="relay",group="1",group_name="de"}', values: 1x60}
      - {series: 'mist_topology_version{instance="a"}', values: 2x60}
      - {series: 'mist_topology_version{instance="b"}', values: 1x60}
      - {series: 'mist_certificate_expiry_timestamp_seconds{instance="a"}', values: 31536000x60}
      - {series: 'mist_certificate_expiry_timestamp_seconds{instance="b"}', values: 864000x60}
    alert_rule_test:
      - {eval_time: 40m, alertname: MistCertificateAboutToExpire}
      - eval_time: 40m
        alertname: MistCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, instance: b, level: relay, group: "1", group_name: de}
            exp_annotations: {summary: The certificate of b (relay group de) expires within 30 days.}
      - eval_time: 40m
        alertname: MistTopologyBehind
        exp_alerts:
          - exp_labels: {severity: warning, instance: b, level: relay, group: "1", group_name: de}
            exp_annotations: {summary: "b (relay group de) lacks the newest topology, and so its revocations and keys."}
  - name: a lighthouse group loses one disk, and later all
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x30}
      - {series: 'up{job="mist",instance="b"}', values: 1x30}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x30}
      - {series: 'mist_registry_complete{instance="a"}', values: 1x9 0x2 1x17}
      - {series: 'mist_registry_bindings{instance="a"}', values: 1000x9 0x2 1000x6 0+75x10}
      - {series: 'mist_info{instance="b",level="lighthouse",group="1",group_name="x"}', values: 1x30}
      - {series: 'mist_registry_complete{instance="b"}', values: 1x30}
      - {series: 'mist_registry_bindings{instance="b"}', values: 1000x19 0+75x10}
    alert_rule_test:
      - {eval_time: 11m, alertname: MistBindingsLost}
      - eval_time: 21m
        alertname: MistBindingsLost
        exp_alerts:
          - exp_labels: {severity: critical, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: Lighthouse group x has lost bindings or was recovered by force. Its phones restore them within 15 minutes.}
  - name: a spine group retires, a relay drains and leaves the targets, and a portal restarts slowly
    interval: 1m
    input_series:
      - {series: 'up{job="mist-probe",instance="probe"}', values: 1x90}
      - {series: 'up{job="mist",instance="s"}', values: 1x19 0x70}
      - {series: 'mist_info{instance="s",level="spine",group="2",group_name="south"}', values: 1x19 stale}
      - {series: 'mist_retiring{instance="s"}', values: 0x4 1x14 stale}
      - {series: 'mist_ready{instance="s"}', values: 1x9 0x9 stale}
      - {series: 'mist_not_ready{instance="s",cause="no_relay"}', values: _x10 1x9 stale}
      - {series: 'mist_neighbors{instance="s"}', values: 4x19 stale}
      - {series: 'mist_neighbors_healthy{instance="s"}', values: 4x9 0x9 stale}
      - {series: 'up{job="mist",instance="r"}', values: 1x9 0x9 stale}
      - {series: 'mist_info{instance="r",level="relay",group="1",group_name="de"}', values: 1x9 stale}
      - {series: 'mist_draining{instance="r"}', values: 0x8 1 stale}
      - {series: 'up{job="mist",instance="r2"}', values: 1x90}
      - {series: 'mist_info{instance="r2",level="relay",group="1",group_name="de"}', values: 1x90}
      - {series: 'mist_ready{instance="r2"}', values: 1x90}
      - {series: 'up{job="mist",instance="r3"}', values: 1x90}
      - {series: 'mist_info{instance="r3",level="relay",group="1",group_name="de"}', values: 1x90}
      - {series: 'mist_ready{instance="r3"}', values: 1x90}
      - {series: 'up{job="mist",instance="p"}', values: 1x9 0x9 1x70}
      - {series: 'mist_draining{instance="p"}', values: 0x8 1 stale _x9 0x70}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[90m])', eval_time: 90m, exp_samples: []}
  - name: a drained router does not return
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="p"}', values: 1x9 0x30}
      - {series: 'mist_draining{instance="p"}', values: 0x8 1 stale}
    alert_rule_test:
      - eval_time: 30m
        alertname: MistRouterDown
        exp_alerts:
          - exp_labels: {severity: warning, job: mist, instance: p}
            exp_annotations: {summary: "p does not answer."}
      - eval_time: 30m
        alertname: MistProbeDown
        exp_alerts:
          - exp_labels: {severity: warning, job: mist-probe}
            exp_annotations: {summary: "A probe is missing, or places no test calls."}
  - name: test calls fail in one round, then through one group, then everywhere
    interval: 1m
    input_series:
      - {series: 'mist_probe_group_state{instance="p",kind="spine",group_name="north",state="ok"}', values: 1x4 stale 1x3 stale}
      - {series: 'mist_probe_group_state{instance="p",kind="spine",group_name="north",state="failed",cause="no_registration"}', values: _x5 1 stale _x3 1x9 stale}
      - {series: 'mist_probe_last_round_timestamp_seconds{instance="p"}', values: 0+60x40}
      - {series: 'mist_probe_connected_calls{instance="p"}', values: 4x19 0x20}
      - {series: 'mist_probe_path_failure_rounds_total{instance="p"}', values: 0+1x20}
      - {series: 'mist_probe_group_state{instance="p",kind="lighthouse",group_name="3",state="unknown",cause="no_identity"}', values: 1x40}
      - {series: 'mist_probe_membership_expiry_timestamp_seconds{instance="p"}', values: 864000x40}
    alert_rule_test:
      - {eval_time: 5m, alertname: MistCallsFail}
      - {eval_time: 15m, alertname: MistNoCallConnects}
      - eval_time: 15m
        alertname: MistCallsFail
        exp_alerts:
          - exp_labels: {severity: critical, instance: p, kind: spine, group_name: north, state: failed, cause: no_registration}
            exp_annotations: {summary: "Test calls fail through spine group north: no_registration."}
      - eval_time: 25m
        alertname: MistNoCallConnects
        exp_alerts:
          - exp_labels: {severity: critical, instance: p}
            exp_annotations: {summary: "No test call of p connects."}
      - eval_time: 15m
        alertname: MistCallsFailBetweenGroups
        exp_alerts:
          - exp_labels: {severity: warning, instance: p}
            exp_annotations: {summary: "Test calls of p keep failing between groups that each work."}
      - eval_time: 35m
        alertname: MistProbeIncomplete
        exp_alerts:
          - exp_labels: {severity: warning, instance: p, kind: lighthouse, group_name: "3", state: unknown, cause: no_identity}
            exp_annotations: {summary: "The probe cannot test lighthouse group 3: no_identity."}
      - eval_time: 35m
        alertname: MistProbeOutdated
        exp_alerts:
          - exp_labels: {severity: warning, instance: p}
            exp_annotations: {summary: "The memberships of p expire within 30 days, or no portal of its bootstrap file answers."}
  - name: half of a lighthouse group's slots move away
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x30}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x30}
      - {series: 'mist_registry_complete{instance="a"}', values: 1x30}
      - {series: 'mist_registry_bindings{instance="a"}', values: 1000x9 500x20}
      - {series: 'mist_slots{instance="a"}', values: 4096x9 2048x20}
      - {series: 'mist_info{instance="b",level="lighthouse",group="2",group_name="y"}', values: 1x50}
      - {series: 'mist_registry_moving_slots{instance="b"}', values: 0x9 64x40}
    alert_rule_test:
      - {eval_time: 21m, alertname: MistMoveStalled}
      - eval_time: 45m
        alertname: MistMoveStalled
        exp_alerts:
          - exp_labels: {severity: warning, group: "2", group_name: "y"}
            exp_annotations: {summary: Lighthouse group y has not finished moving its slots.}
      - {eval_time: 21m, alertname: MistBindingsLost}
  - name: a lighthouse group loses a fifth of its bindings an hour after a move
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x110}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x110}
      - {series: 'mist_registry_complete{instance="a"}', values: 1x110}
      - {series: 'mist_registry_bindings{instance="a"}', values: 1000x39 500x59 400x10}
      - {series: 'mist_slots{instance="a"}', values: 4096x9 2048x100}
      - {series: 'mist_registry_moving_slots{instance="a"}', values: 0x9 2048x29 0x70}
    alert_rule_test:
      - {eval_time: 41m, alertname: MistBindingsLost}
      - {eval_time: 99m, alertname: MistBindingsLost}
      - eval_time: 101m
        alertname: MistBindingsLost
        exp_alerts:
          - exp_labels: {severity: critical, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: Lighthouse group x has lost bindings or was recovered by force. Its phones restore them within 15 minutes.}
  - name: a lighthouse group that once took part in a move loses all disks
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x70}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x70}
      - {series: 'mist_registry_complete{instance="a"}', values: 1x70}
      - {series: 'mist_registry_bindings{instance="a"}', values: 1000x11 500x37 0x20}
      - {series: 'mist_slots{instance="a"}', values: 4096x9 2048x60}
      - {series: 'mist_registry_moving_slots{instance="a"}', values: 0x9 2048x1 0x37 2048x1 0x18}
    alert_rule_test:
      - {eval_time: 49m, alertname: MistBindingsLost}
      - eval_time: 55m
        alertname: MistBindingsLost
        exp_alerts:
          - exp_labels: {severity: critical, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: Lighthouse group x has lost bindings or was recovered by force. Its phones restore them within 15 minutes.}
  - name: a lighthouse group loses all disks during a move, and another does so 5 minutes after it
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x40}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x40}
      - {series: 'mist_registry_complete{instance="a"}', values: 1x40}
      - {series: 'mist_registry_bindings{instance="a"}', values: 1000x9 800x2 0+50x10 500x16}
      - {series: 'mist_slots{instance="a"}', values: 4096x9 2048x30}
      - {series: 'mist_registry_moving_slots{instance="a"}', values: 0x9 2048x9 0x20}
      - {series: 'up{job="mist",instance="b"}', values: 1x40}
      - {series: 'mist_info{instance="b",level="lighthouse",group="2",group_name="z"}', values: 1x40}
      - {series: 'mist_registry_complete{instance="b"}', values: 1x40}
      - {series: 'mist_registry_bindings{instance="b"}', values: 1000x9 1500x14 0+100x15}
      - {series: 'mist_slots{instance="b"}', values: 4096x9 6144x30}
      - {series: 'up{job="mist",instance="s"}', values: 1x40}
      - {series: 'mist_info{instance="s",level="spine",group="1",group_name="s"}', values: 1x40}
      - {series: 'mist_slots{instance="s"}', values: 0x40}
      - {series: 'mist_registry_moving_slots{instance="b"}', values: 0x9 2048x9 0x20}
    alert_rule_test:
      - {eval_time: 12m, alertname: MistBindingsLost}
      - eval_time: 14m
        alertname: MistBindingsLost
        exp_alerts:
          - exp_labels: {severity: critical, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: Lighthouse group x has lost bindings or was recovered by force. Its phones restore them within 15 minutes.}
      - eval_time: 26m
        alertname: MistBindingsLost
        exp_alerts:
          - exp_labels: {severity: critical, level: lighthouse, group: "2", group_name: z}
            exp_annotations: {summary: Lighthouse group z has lost bindings or was recovered by force. Its phones restore them within 15 minutes.}
  - name: a new lighthouse group reuses the address of another group's member
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x30}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x9 stale}
      - {series: 'mist_info{instance="a",level="lighthouse",group="2",group_name="z"}', values: _x10 1x20}
      - {series: 'mist_registry_complete{instance="a"}', values: 1x30}
      - {series: 'mist_registry_bindings{instance="a"}', values: 1000x9 0+100x5 500x14}
      - {series: 'mist_slots{instance="a"}', values: 4096x9 2048x20}
    alert_rule_test:
      - {eval_time: 11m, alertname: MistBindingsLost}
      - {eval_time: 30m, alertname: MistBindingsLost}
  - name: a lighthouse group gives away nine tenths of its slots
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x30}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x30}
      - {series: 'mist_registry_complete{instance="a"}', values: 1x30}
      - {series: 'mist_registry_bindings{instance="a"}', values: 10000x11 900x18}
      - {series: 'mist_slots{instance="a"}', values: 4096x9 410x20}
    alert_rule_test:
      - {eval_time: 13m, alertname: MistBindingsLost}
      - {eval_time: 30m, alertname: MistBindingsLost}
  - name: Prometheus starts during a move, which a long outage of the group then interrupts
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x19 0x29 1x30}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x19 stale _x29 1x30}
      - {series: 'mist_registry_complete{instance="a"}', values: 1x19 stale _x29 1x30}
      - {series: 'mist_registry_bindings{instance="a"}', values: 1000x17 800x1 stale _x29 800x9 500x20}
      - {series: 'mist_slots{instance="a"}', values: 2048x19 stale _x29 2048x30}
      - {series: 'mist_registry_moving_slots{instance="a"}', values: 2048x19 stale _x29 1024x9 0x20}
    alert_rule_test:
      - {eval_time: 19m, alertname: MistBindingsLost}
      - {eval_time: 62m, alertname: MistBindingsLost}
      - {eval_time: 79m, alertname: MistBindingsLost}
  - name: test calls fail after minute 4, and each failing round takes two minutes
    interval: 1m
    input_series:
      - {series: 'mist_probe_group_state{instance="p",kind="spine",group_name="north",state="ok"}', values: 1x5 stale}
      - {series: 'mist_probe_group_state{instance="p",kind="spine",group_name="north",state="failed",cause="no_registration"}', values: _x6 1x4}
      - {series: 'mist_probe_last_round_timestamp_seconds{instance="p"}', values: 0+60x3 200 200 360 360 480 480}
    alert_rule_test:
      - {eval_time: 6m, alertname: MistCallsFail}
      - eval_time: 7m
        alertname: MistCallsFail
        exp_alerts:
          - exp_labels: {severity: critical, instance: p, kind: spine, group_name: north, state: failed, cause: no_registration}
            exp_annotations: {summary: "Test calls fail through spine group north: no_registration."}
  - name: a revocation list stays uncommitted
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x60}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x60}
      - {series: 'mist_revocations_uncommitted{instance="a"}', values: 1x40 0x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: MistRevocationsUncommitted}
      - eval_time: 38m
        alertname: MistRevocationsUncommitted
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 1 routers hold a revocation list that some lighthouse group has not committed.}
      - {eval_time: 50m, alertname: MistRevocationsUncommitted}
  - name: services, endpoints and a clock fail
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x10}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x10}
      - {series: 'mist_clock_offset_seconds{instance="a"}', values: -36000x10}
      - {series: 'mist_service_failure{instance="a",kind="issuer",address="192.0.2.9:7400",cause="no_answer"}', values: 1x10}
      - {series: 'mist_probe_endpoint_failure{instance="p",kind="portal",address="192.0.2.1:7400",cause="no_answer"}', values: 1x10}
      - {series: 'mist_probe_endpoint_failure{instance="p",kind="websocket",address="wss://192.0.2.1/",cause="refused"}', values: 1x10}
      - {series: 'mist_probe_endpoint_failure{instance="p",kind="turn",address="turn:192.0.2.1",cause="refused"}', values: 1x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: MistClockWrong
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: The clock of a (lighthouse group x) differs from those of its neighbors.}
      - eval_time: 8m
        alertname: MistServiceFails
        exp_alerts:
          - exp_labels: {severity: critical, kind: issuer, address: "192.0.2.9:7400", cause: no_answer}
            exp_annotations: {summary: "The issuer at 192.0.2.9:7400 fails the check of 1 lighthouses: no_answer."}
      - eval_time: 8m
        alertname: MistPortalUDPBlocked
        exp_alerts:
          - exp_labels: {severity: warning, instance: p, kind: portal, address: "192.0.2.1:7400", cause: no_answer}
            exp_annotations: {summary: "The portal at 192.0.2.1:7400 does not answer p over UDP."}
      - eval_time: 8m
        alertname: MistPortalWebSocketFails
        exp_alerts:
          - exp_labels: {severity: warning, instance: p, kind: websocket, address: "wss://192.0.2.1/", cause: refused}
            exp_annotations: {summary: "The WebSocket at wss://192.0.2.1/ fails the check of p: refused."}
      - eval_time: 8m
        alertname: MistTURNServerFails
        exp_alerts:
          - exp_labels: {severity: critical, instance: p, kind: turn, address: "turn:192.0.2.1", cause: refused}
            exp_annotations: {summary: "TURN server turn:192.0.2.1 fails: refused."}
  - name: a new lighthouse group loses all disks 5 minutes after its first move
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x25}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x25}
      - {series: 'mist_registry_complete{instance="a"}', values: 1x25}
      - {series: 'mist_registry_bindings{instance="a"}', values: 0+100x9 1000x4 0+70x10}
      - {series: 'mist_registry_history_start_seconds{instance="a"}', values: 100x14 1000x10}
      - {series: 'mist_slots{instance="a"}', values: 2048x25}
      - {series: 'mist_registry_moving_slots{instance="a"}', values: 2048x9 0x15}
    alert_rule_test:
      - {eval_time: 14m, alertname: MistBindingsLost}
      - eval_time: 16m
        alertname: MistBindingsLost
        exp_alerts:
          - exp_labels: {severity: critical, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: Lighthouse group x has lost bindings or was recovered by force. Its phones restore them within 15 minutes.}
  - name: an upgraded lighthouse group names its history, and a forced recovery during its move keeps most bindings
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x25}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x25}
      - {series: 'mist_registry_complete{instance="a"}', values: 1x25}
      - {series: 'mist_registry_bindings{instance="a"}', values: 1000x14 800x10}
      - {series: 'mist_registry_history_start_seconds{instance="a"}', values: 0x4 100x20}
      - {series: 'mist_registry_recoveries{instance="a"}', values: 0x14 1x10}
      - {series: 'mist_slots{instance="a"}', values: 2048x25}
      - {series: 'mist_registry_moving_slots{instance="a"}', values: 0x9 64x15}
    alert_rule_test:
      - {eval_time: 14m, alertname: MistBindingsLost}
      - eval_time: 16m
        alertname: MistBindingsLost
        exp_alerts:
          - exp_labels: {severity: critical, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: Lighthouse group x has lost bindings or was recovered by force. Its phones restore them within 15 minutes.}
  - name: a region with a home is cut off after one lighthouse has lost its links to it
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x20}
      - {series: 'up{job="mist",instance="b"}', values: 1x20}
      - {series: 'up{job="mist",instance="r"}', values: 1x20}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x",home="0"}', values: 1x20}
      - {series: 'mist_info{instance="b",level="lighthouse",group="1",group_name="x",home="0"}', values: 1x20}
      - {series: 'mist_info{instance="r",level="lighthouse",group="3",group_name="de",home="7"}', values: 1x20}
      - {series: 'mist_home_reachable{instance="a",home="7"}', values: 0x20}
      - {series: 'mist_home_reachable{instance="b",home="7"}', values: 1x9 0x10}
      - {series: 'mist_home_reachable{instance="r",home="0"}', values: 1x9 0x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: MistHomeUnreachable}
      - eval_time: 12m
        alertname: MistHomeUnreachable
        exp_alerts:
          - exp_labels: {severity: critical, home: "7"}
            exp_annotations: {summary: "No lighthouse of another home has a link to home 7, which is down or cut off."}
          - exp_labels: {severity: critical, home: "0"}
            exp_annotations: {summary: "No lighthouse of another home has a link to the core, which is down or cut off."}
  - name: an unlisted portal does not stand in for the listed ones, and its set has an alert of its own
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="listed"}', values: 1x30}
      - {series: 'mist_info{instance="listed",level="portal",group="1",group_name="de"}', values: 1x30}
      - {series: 'mist_ready{instance="listed"}', values: 0x30}
      - {series: 'up{job="mist",instance="unlisted"}', values: 1x9 0x20}
      - {series: 'mist_info{instance="unlisted",level="portal",group="1",group_name="de"}', values: 1x9 stale}
      - {series: 'mist_ready{instance="unlisted"}', values: 1x9 stale}
      - {series: 'mist_unlisted{instance="unlisted",set="a"}', values: 1x9 stale}
    alert_rule_test:
      - {eval_time: 5m, alertname: MistUnlistedSetDown}
      - eval_time: 5m
        alertname: MistGroupDown
        exp_alerts:
          - exp_labels: {severity: critical, level: portal, group: "1", group_name: de}
            exp_annotations: {summary: "No portal of group de is ready: none answers."}
      - eval_time: 20m
        alertname: MistUnlistedSetDown
        exp_alerts:
          - exp_labels: {severity: critical, set: a}
            exp_annotations: {summary: "No portal of the unlisted set a is ready, so its members cannot get past a block."}
  - name: a portal does not obtain its public certificate
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x30}
      - {series: 'mist_info{instance="a",level="portal",group="1",group_name="de"}', values: 1x30}
      - {series: 'mist_websocket_certificate_failure{instance="a"}', values: 1x20 0x9}
    alert_rule_test:
      - eval_time: 15m
        alertname: MistWebSocketCertificateFails
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, level: portal, group: "1", group_name: de}
            exp_annotations: {summary: "The public certificate of a (portal group de) is missing, not renewed or not stored."}
      - {eval_time: 25m, alertname: MistWebSocketCertificateFails}
  - name: a spine cannot write its snapshot
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x10}
      - {series: 'mist_info{instance="a",level="spine",group="1",group_name="north"}', values: 1x10}
      - {series: 'mist_snapshot_failure{instance="a"}', values: 1x5 0x4}
    alert_rule_test:
      - eval_time: 4m
        alertname: MistSnapshotFails
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, level: spine, group: "1", group_name: north}
            exp_annotations: {summary: "a (spine group north) cannot write to its disk."}
      - {eval_time: 8m, alertname: MistSnapshotFails}
