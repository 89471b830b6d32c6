# Example alerts. They expect the scrape jobs gang-manager and gang-agent.
groups:
  - name: gang
    rules:
      - alert: GangNoLeader
        expr: absent(gang_manager_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No manager leads. Jobs are held after one checkpoint interval."}
      - alert: GangManagerDown
        expr: up{job="gang-manager"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Manager {{ $labels.instance }} does not answer."}
      - alert: GangHostsDown
        expr: max(gang_hosts{state="down"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Hosts down: {{ $value }}. See gang hosts."}
      - alert: GangHostsSuspected
        expr: max(gang_hosts{state="suspected"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Hosts that the leader does not hear, and that jobs still use: {{ $value }}. See gang hosts."}
      - alert: GangJobWaitsForHost
        expr: max by (job_id, job_name) (gang_job_outage_seconds) > 90
        labels: {severity: critical}
        annotations: {summary: "Job {{ $labels.job_name }} waits for a silent host or link, and has not restarted. gang jobs gives the reason."}
      - alert: GangHostQuarantined
        expr: max by (fault) (gang_quarantined_hosts) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Hosts in quarantine for {{ $labels.fault }}: {{ $value }}. See gang hosts."}
      - alert: GangHostFaultsExceedQuarantine
        expr: max by (fault) (gang_faulty_hosts) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Hosts with {{ $labels.fault }} that are still in service: {{ $value }}. See gang hosts."}
      - alert: GangJobHeld
        expr: max by (job_id, job_name) (gang_job_held) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Job {{ $labels.job_name }} cannot save a checkpoint, and stands still."}
      - alert: GangJobStalled
        expr: max by (job_id, job_name) (gang_job_stall_seconds) > 120
        labels: {severity: critical}
        annotations: {summary: "All ranks of job {{ $labels.job_name }} wait in MPI calls. See gang stack {{ $labels.job_id }}."}
      - alert: GangJobRecoveryStalled
        expr: max(gang_jobs{state="recovering"}) > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "A job has been recovering for 10 minutes. gang jobs gives the reason."}
      - alert: GangJobFailed
        expr: sum(increase(gang_jobs_ended_total{state="failed"}[10m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A job failed. gang jobs gives the reason."}
      - alert: GangGoodputLow
        expr: max by (job_id, job_name) (gang_job_goodput_ratio) < 0.9
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Job {{ $labels.job_name }} has a goodput of {{ $value | humanizePercentage }}."}
      - alert: GangCheckpointUnderReplicated
        expr: max(gang_under_replicated_images) > 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "Saved images have lacked a copy for 15 minutes."}
      - alert: GangStoreAlmostFull
        expr: gang_agent_store_free_bytes < 0.25 * gang_agent_store_used_bytes
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is running out of space for checkpoints."}
      - alert: GangCertificateExpiring
        expr: gang_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not renewed its certificate, which expires within 30 days."}
      - alert: GangRestorePending
        expr: max(gang_restore_pending) == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Hosts delete no checkpoints until gang restore --finish."}
