rule_files: [../../../deploy/alerts.yml]
tests:
  - name: a new lighthouse group loses all disks 5 minutes after its first move
    interval: 1m
    input_series:
      - {series: 'up{job="mist",instance="a"}', values: 1x25}
      - {series: 'mist_info{instance="a",level="lighthouse",group="1",group_name="x"}', values: 1x25}
      - {series: 'mist_registry_complete{instance="a"}', values: 1x25}
      - {series: 'mist_registry_bindings{instance="a"}', values: 0+100x9 1000x4 0+70x10}
      - {series: 'mist_slots{instance="a"}', values: 2048x25}
      - {series: 'mist_registry_moving_slots{instance="a"}', values: 2048x9 0x15}
    alert_rule_test:
      - eval_time: 16m
        alertname: MistBindingsLost
        exp_alerts:
          - exp_labels: {severity: critical, level: lighthouse, group: "1", group_name: x}
            exp_annotations: {summary: Lighthouse group x has lost bindings. Its phones restore them within 15 minutes.}
