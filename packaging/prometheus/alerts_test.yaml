# Run with: promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: the leader disappears after 5 minutes
    interval: 1m
    input_series:
      - {series: 'gang_manager_is_leader{instance="a"}', values: "1x5 stale"}
      - {series: 'gang_manager_is_leader{instance="b"}', values: "0x20"}
    alert_rule_test:
      - {eval_time: 4m, alertname: GangNoLeader}
      - eval_time: 9m
        alertname: GangNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No manager leads. Jobs are held after one checkpoint interval."}
  - name: a stall is reported until it ends
    interval: 1m
    input_series:
      - {series: 'gang_job_stall_seconds{job_id="j1", job_name="atlantic"}', values: "0 70 130 0"}
    alert_rule_test:
      - {eval_time: 1m, alertname: GangJobStalled}
      - eval_time: 2m
        alertname: GangJobStalled
        exp_alerts:
          - exp_labels: {severity: critical, job_id: j1, job_name: atlantic}
            exp_annotations: {summary: "All ranks of job atlantic wait in MPI calls. See gang stack j1."}
      - {eval_time: 3m, alertname: GangJobStalled}
  - name: a hold outlasts a change of leader
    interval: 1m
    input_series:
      - {series: 'gang_job_held{instance="a", job_id="j1", job_name="atlantic"}', values: "0 1 1 stale"}
      - {series: 'gang_job_held{instance="b", job_id="j1", job_name="atlantic"}', values: "_ _ _ 1 1"}
    alert_rule_test:
      - {eval_time: 2m, alertname: GangJobHeld}
      - eval_time: 3m
        alertname: GangJobHeld
        exp_alerts:
          - exp_labels: {severity: critical, job_id: j1, job_name: atlantic}
            exp_annotations: {summary: "Job atlantic cannot save a checkpoint, and stands still."}
  - name: only an outage that outlasts the eviction timeout alerts
    interval: 1m
    input_series:
      - {series: 'gang_job_outage_seconds{instance="a", job_id="j1", job_name="atlantic"}', values: "0 60 0 60 120"}
    alert_rule_test:
      - {eval_time: 3m, alertname: GangJobWaitsForHost}
      - eval_time: 4m
        alertname: GangJobWaitsForHost
        exp_alerts:
          - exp_labels: {severity: critical, job_id: j1, job_name: atlantic}
            exp_annotations: {summary: "Job atlantic waits for a silent host or link, and has not restarted. gang jobs gives the reason."}
  - name: one faulty host is quarantined, and another is not
    interval: 1m
    input_series:
      - {series: 'gang_faulty_hosts{instance="a", fault="flapping"}', values: "0x10"}
      - {series: 'gang_faulty_hosts{instance="a", fault="link"}', values: "1x10"}
      - {series: 'gang_quarantined_hosts{instance="a", fault="link"}', values: "1x10"}
    alert_rule_test:
      - eval_time: 6m
        alertname: GangHostQuarantined
        exp_alerts:
          - exp_labels: {severity: warning, fault: link}
            exp_annotations: {summary: "Hosts in quarantine for link: 1. See gang hosts."}
      - eval_time: 6m
        alertname: GangHostFaultsExceedQuarantine
        exp_alerts:
          - exp_labels: {severity: critical, fault: link}
            exp_annotations: {summary: "Hosts with link that are still in service: 1. See gang hosts."}
