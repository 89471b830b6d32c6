package metrics

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gang-cluster/gang/api/gangpb"
)

// ClusterState is the leader's view of the cluster.
type ClusterState struct {
	Hosts []*gangpb.Host
	Jobs  []*gangpb.Job
	// UnderReplicatedImageCount counts saved images that lack a copy.
	UnderReplicatedImageCount int
	IsRestorePending          bool
}

// Manager counts the events that one manager records while it leads.
type Manager struct {
	checkpoints, migrations, endedJobs                     *prometheus.CounterVec
	checkpointDuration, checkpointPause, migrationBlackout prometheus.Histogram
	storedBytes                                            prometheus.Counter
	// counters are by event type.
	counters map[string]prometheus.Counter
}

// RegisterManager exports what getState returns, which is nil unless the manager leads. registerer
// may be nil.
func RegisterManager(registerer prometheus.Registerer, getState func(context.Context) *ClusterState) *Manager {
	registerReader(registerer, func(emit emitter) {
		ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
		defer cancel()
		state := getState(ctx)
		emit.setGauge("gang_manager_is_leader", "Whether this manager leads. Only the leader exports the cluster's gauges.", convertBool(state != nil))
		if state != nil {
			emit.setGauge("gang_under_replicated_images", "Saved images that lack a copy.", float64(state.UnderReplicatedImageCount))
			emit.setGauge("gang_restore_pending", "Whether a restore of the managers keeps hosts from deleting checkpoints.", convertBool(state.IsRestorePending))
			emitHosts(emit, state.Hosts)
			emitFaults(emit, state.Hosts)
			emitJobs(emit, state.Jobs)
		}
	})
	return newManager(promauto.With(registerer))
}

func newManager(factory promauto.Factory) *Manager {
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newCounters := func(name, help, label string, values ...string) *prometheus.CounterVec {
		counters := factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
		for _, value := range values {
			counters.WithLabelValues(value) // A series that starts at 0 shows its first increase.
		}
		return counters
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(0.005, 2, 18)})
	}
	return &Manager{
		checkpoints:        newCounters("gang_checkpoints_total", "Cuts, by outcome.", "result", "committed", "aborted"),
		migrations:         newCounters("gang_migrations_total", "Moves of one rank, by outcome.", "result", "completed", "aborted"),
		endedJobs:          newCounters("gang_jobs_ended_total", "Jobs that ended, by final state.", "state", "succeeded", "failed", "canceled"),
		checkpointDuration: newHistogram("gang_checkpoint_duration_seconds", "Time from a cut until its commit."),
		checkpointPause:    newHistogram("gang_checkpoint_pause_seconds", "Time for which a cut stopped the ranks."),
		migrationBlackout:  newHistogram("gang_migration_blackout_seconds", "Time for which the move of a rank stopped its job."),
		storedBytes:        newCounter("gang_checkpoint_stored_bytes_total", "New bytes of checkpoints, counting one copy."),
		counters: map[string]prometheus.Counter{
			gangpb.EventJobRestarted:      newCounter("gang_job_restarts_total", "Restarts of jobs from a checkpoint."),
			gangpb.EventJobHeld:           newCounter("gang_job_holds_total", "Holds of jobs for an overdue checkpoint."),
			gangpb.EventHostFailed:        newCounter("gang_host_failures_total", "Hosts declared down."),
			gangpb.EventHostSuspected:     newCounter("gang_host_suspicions_total", "Silent hosts for which jobs began to wait."),
			gangpb.EventOutageStarted:     newCounter("gang_job_outages_total", "Pauses of jobs for a silent host or link."),
			gangpb.EventHostQuarantined:   newCounter("gang_host_quarantines_total", "Quarantines of hosts."),
			gangpb.EventStragglerDetected: newCounter("gang_stragglers_total", "Stragglers named."),
			gangpb.EventZoneThrottled:     newCounter("gang_zone_throttles_total", "Throttles of a commodity zone."),
			gangpb.EventReplicaRepaired:   newCounter("gang_replica_repairs_total", "Repairs of lost copies."),
		},
	}
}

// ObserveEvent counts a stored event.
func (m *Manager) ObserveEvent(event *gangpb.Event) {
	numbers := event.GetNumbers()
	switch event.GetType() {
	case gangpb.EventCheckpointCommitted:
		m.checkpoints.WithLabelValues("committed").Inc()
		m.checkpointDuration.Observe(numbers["duration_seconds"])
		m.checkpointPause.Observe(numbers["pause_seconds"])
		m.storedBytes.Add(numbers["stored_bytes"])
	case gangpb.EventCheckpointAborted:
		m.checkpoints.WithLabelValues("aborted").Inc()
	case gangpb.EventMigrationCompleted:
		m.migrations.WithLabelValues("completed").Inc()
		m.migrationBlackout.Observe(numbers["blackout_seconds"])
	case gangpb.EventMigrationAborted:
		m.migrations.WithLabelValues("aborted").Inc()
	case gangpb.EventJobEnded:
		m.endedJobs.WithLabelValues(event.GetLabels()["state"]).Inc()
	default:
		if counter := m.counters[event.GetType()]; counter != nil {
			counter.Inc()
		}
	}
}

func emitHosts(emit emitter, hosts []*gangpb.Host) {
	counts := map[gangpb.HostState]float64{}
	var cpuCount, usedCPUCount, memoryBytes, usedMemoryBytes float64
	for _, host := range hosts {
		counts[host.GetState()]++
		if host.GetState() == gangpb.HostState_HOST_STATE_READY {
			cpuCount += float64(host.GetDescription().GetReservedCpuCount())
			usedCPUCount += float64(host.GetReservedCpusUsed())
			memoryBytes += float64(host.GetDescription().GetReservedMemoryBytes())
			usedMemoryBytes += float64(host.GetReservedMemoryBytesUsed())
		}
	}
	for number := range gangpb.HostState_name {
		state := gangpb.HostState(number)
		emit.setGauge("gang_hosts", "Hosts, by state.", counts[state], "state", state.FormatName())
	}
	emit.setGauge("gang_reserved_cpus", "Reserved CPUs of the ready hosts.", cpuCount)
	emit.setGauge("gang_reserved_cpus_used", "Reserved CPUs of the ready hosts that jobs hold.", usedCPUCount)
	emit.setGauge("gang_reserved_memory_bytes", "Reserved memory of the ready hosts.", memoryBytes)
	emit.setGauge("gang_reserved_memory_used_bytes", "Reserved memory of the ready hosts that jobs hold.", usedMemoryBytes)
}

func emitFaults(emit emitter, hosts []*gangpb.Host) {
	quarantinedCounts, faultyCounts := map[gangpb.HostFaultKind]float64{}, map[gangpb.HostFaultKind]float64{}
	for _, host := range hosts {
		if quarantine := host.GetQuarantine(); quarantine != nil {
			quarantinedCounts[quarantine.GetFault().GetKind()]++
		} else if faults := host.GetFaults(); len(faults) > 0 {
			faultyCounts[faults[0].GetKind()]++
		}
	}
	for number := range gangpb.HostFaultKind_name {
		if kind := gangpb.HostFaultKind(number); kind != gangpb.HostFaultKind_HOST_FAULT_KIND_UNSPECIFIED {
			emit.setGauge("gang_quarantined_hosts", "Quarantined hosts, by fault.", quarantinedCounts[kind], "fault", kind.FormatName())
			emit.setGauge("gang_faulty_hosts", "Hosts that have a fault and are not quarantined.", faultyCounts[kind], "fault", kind.FormatName())
		}
	}
}

func emitJobs(emit emitter, jobs []*gangpb.Job) {
	counts := map[gangpb.JobState]float64{}
	for _, job := range jobs {
		counts[job.GetState()]++
		if goodput, isKnown := job.GetTimeAccount().GetGoodput(); isKnown && !job.GetState().IsFinal() {
			emitActiveJob(emit, job, goodput)
		}
	}
	for number := range gangpb.JobState_name {
		state := gangpb.JobState(number)
		emit.setGauge("gang_jobs", "Jobs on record, by state.", counts[state], "state", state.FormatName())
	}
}

// emitActiveJob names the job's label job_id, because Prometheus reserves job.
func emitActiveJob(emit emitter, job *gangpb.Job, goodput float64) {
	labels, progress := []string{"job_id", job.GetId(), "job_name", strings.ToValidUTF8(job.GetSpec().GetName(), "\uFFFD")}, job.GetProgress()
	emit.setGauge("gang_job_goodput_ratio", "Productive share of the job's time.", goodput, labels...)
	emit.setGauge("gang_job_step_seconds", "Recent duration of a step, or 0 if unknown.", progress.GetStepTime().AsDuration().Seconds(), labels...)
	emit.setGauge("gang_job_work_at_risk_seconds", "Running time since the newest saved cut.", progress.GetWorkAtRisk().AsDuration().Seconds(), labels...)
	emit.setGauge("gang_job_held", "Whether the job waits for an overdue checkpoint.", convertBool(progress.GetHeld()), labels...)
	emit.setGauge("gang_job_stall_seconds", "Duration of the job's current stall, or 0.", progress.GetStallDuration().AsDuration().Seconds(), labels...)
	if sizes := progress.GetRankMemoryMebibytes(); len(sizes) > 0 {
		emit.setGauge("gang_job_max_rank_memory_bytes", "Anonymous memory of the job's largest rank.", float64(slices.Max(sizes))*(1<<20), labels...)
	}
	emit.setGauge("gang_job_outage_seconds", "Duration of the job's wait for a silent host or link, or 0.", progress.GetOutage().GetDuration().AsDuration().Seconds(), labels...)
	for _, loss := range job.GetTimeAccount().ListLosses() {
		// A rollback absorbs the other losses since the cut, so this is not a counter.
		emit.setGauge("gang_job_lost_seconds", "Time that the job has lost, by cause.", loss.Seconds, slices.Concat(labels, []string{"cause", loss.Cause})...)
	}
}
