# The keys are the flags of `gang agent`; see `gang agent --help`. A change of log_level needs a reload,
# and any other a restart.

# Required: all managers.
#managers: [manager-a:7400, manager-b:7400, manager-c:7400]

# The output of `gang token`. It is read only while the agent has no valid certificate.
join_token_file: /etc/gang/token

# The reserved zone. The defaults are three quarters of the CPUs and half of the memory.
#reserved_cpus: 48
#reserved_memory: 192 GiB
# Further memory that shortens checkpoint pauses. The default is half of reserved_memory, or less to leave an eighth of the machine's memory.
#staging_memory: 32 GiB

# The two copies of a checkpoint go to different racks.
#rack: r12

# What jobs select this host by, with --constraint.
#labels: [nvme, cpu=genoa]

# A shell command whose failure quarantines the host, with its output as the reason.
#health_check: mountpoint -q /data
#health_check_interval: 10s

# Cgroups of other schedulers that the agent may throttle when they slow a rank.
#neighbor_cgroups: [/kubepods.slice]

# How long a stop waits until the host's MPI jobs are moved or saved. Keep it below TimeoutStopSec of the unit.
#stop_timeout: 10m

# Prometheus metrics, without authentication.
#metrics_listen: ":7412"
#log_format: json
