# The keys are the flags of `gang manager`; see `gang manager --help`. A change of log_level needs a reload,
# and any other a restart.
# As it stands, this file runs a single manager.
listen: ":7400"

# The name at which users reach this machine. The default is the machine's name.
#advertise_host: manager-a

# With 3 or 5 managers: the same list on each, and init on exactly one.
#name: a
#peers: [a=manager-a:7401, b=manager-b:7401, c=manager-c:7401]
#init: true

# Users whose --priority also suspends the jobs of other users. Give each manager the same list.
#preempting_users: [duty-forecaster]

# Prometheus metrics, without authentication.
#metrics_listen: ":7402"
#log_format: json
