package gangpb

// Values of Event.Type.
const (
	EventJobSubmitted = "job_submitted"
	EventJobStarted   = "job_started"
	EventJobRestarted = "job_restarted"
	EventJobRecovered = "job_recovered"
	EventJobSuspended = "job_suspended"
	EventJobResumed   = "job_resumed"
	EventJobStalled   = "job_stalled"
	EventJobHeld      = "job_held"
	EventJobEnded     = "job_ended"
	EventJobExpired   = "job_expired"

	EventJobPreempted     = "job_preempted"
	EventDependenciesMet  = "dependencies_met"
	EventOutputWritten    = "output_written"
	EventOutputNotWritten = "output_not_written"
	EventOutputPublished  = "output_published"
	EventDeadlineAtRisk   = "deadline_at_risk"

	EventTimeLimitWarning = "time_limit_warning"
	EventSignalMissed     = "signal_missed"

	EventCheckpointStarted   = "checkpoint_started"
	EventCheckpointCommitted = "checkpoint_committed"
	EventCheckpointAborted   = "checkpoint_aborted"
	EventSaveRedirected      = "save_redirected"
	EventReplicaRepaired     = "replica_repaired"

	EventStragglerDetected  = "straggler_detected"
	EventStragglerEnded     = "straggler_ended"
	EventNeighborMoved      = "neighbor_moved"
	EventRankRepinned       = "rank_repinned"
	EventZoneThrottled      = "zone_throttled"
	EventMitigationAssessed = "mitigation_assessed"
	EventMigrationStarted   = "migration_started"
	EventMigrationCompleted = "migration_completed"
	EventMigrationAborted   = "migration_aborted"

	// EventHostSuspected begins the wait for a silent host. EventHostReturned or EventHostFailed ends it.
	EventHostSuspected = "host_suspected"
	EventHostReturned  = "host_returned"
	// EventOutageStarted and EventOutageEnded are a job's pause for a silent host or link.
	EventOutageStarted = "outage_started"
	EventOutageEnded   = "outage_ended"

	EventHostJoined    = "host_joined"
	EventHostFailed    = "host_failed"
	EventHostStopped   = "host_stopped"
	EventHostDrained   = "host_drained"
	EventLeaderElected = "leader_elected"
	// EventLeaderResigned is recorded by a leader that hears few hosts. It has the label manager.
	EventLeaderResigned = "leader_resigned"

	EventHostDrainScheduled = "host_drain_scheduled"
	EventHostDraining       = "host_draining"
	// EventManagerAdded and EventManagerRemoved have the label manager.
	EventManagerAdded   = "manager_added"
	EventManagerRemoved = "manager_removed"

	// EventHostQuarantined and EventHostReleased have the label fault.
	EventHostQuarantined = "host_quarantined"
	EventHostReleased    = "host_released"

	EventLimitsChanged      = "limits_changed"
	EventCredentialsRevoked = "credentials_revoked"
	EventClusterRestored    = "cluster_restored"
	EventRecordRestored     = "record_restored"
	EventRestoreFinished    = "restore_finished"
)

// IsRoutine reports whether every undisturbed job has many such events.
func (x *Event) IsRoutine() bool {
	return x.GetType() == EventCheckpointStarted || x.GetType() == EventCheckpointCommitted
}

// LabelJobEnded marks an EventCheckpointAborted whose only cause is the end of the job.
const LabelJobEnded = "job_ended"
