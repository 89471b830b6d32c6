package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// A replica host's fault concerns only the images that it was to store. Their writers keep them, and send them to the
// host that the leader names instead, while the step goes on. See journal/replica-replacement.md.
const (
	// maxReplacementCount replica hosts of one image that fail in a step point to its writer, and the next failure aborts the step.
	maxReplacementCount = 3
	// redirectRetryDelay is the wait for a report that confirms a Redirect.
	redirectRetryDelay = time.Second
)

// replica is the second copy of the images that have one workerpb.PendingCopy.Index.
type replica struct {
	index        uint32
	writer, host string
	// formerHosts have been replaced in this step.
	formerHosts []string
	// sequence is that of the command that chose host. Reports with a lower one describe an earlier transfer.
	sequence uint64
	// redirectTime is zero unless a Redirect has been sent.
	redirectTime time.Time
	// isRepeated is set once a failed transfer to host has been repeated.
	isRepeated bool

	// pending is from the writer's newest report. It is nil if that did not list the copy, or preceded the choice of host.
	pending   *workerpb.PendingCopy
	sizeBytes uint64
	// progressTime dates the newest increase of transferredBytes.
	transferredBytes uint64
	progressTime     time.Time
	meter            rateMeter
	// lagTime is zero unless the copy has lagged behind the others since then.
	lagTime time.Time
	// trial describes the transfer that was given up for slowness, until the one to host has a rate.
	trial *copyEstimate
	// hasSecondTrial is set once a third host has been requested.
	hasSecondTrial bool
}

// replacement is the reason for which entry needs another host. Exactly one of the other fields is set.
type replacement struct {
	entry   *replica
	failure *workerpb.Failure
	// trial describes the present transfer, which is slow.
	trial *copyEstimate
	// formerHost ends a trial that has gained nothing.
	formerHost string
}

func (r replacement) describeReason() string {
	switch {
	case r.failure != nil:
		return r.failure.Message
	case r.trial != nil:
		return fmt.Sprintf("the transfer to host %s is slow", r.entry.host)
	default:
		return fmt.Sprintf("the transfer to host %s is no faster", r.entry.host)
	}
}

// replicaTable is the one record of a running Save or Presave step's replica hosts.
type replicaTable struct {
	// save is nil in a presave.
	save *workerpb.Save
	// answers has the newest of each writer, after a step and its repetitionCount repetitions.
	answers         map[string]*workerpb.Result
	repetitionCount int
	// substitutes is that of the plan.
	substitutes map[string]string
	// entries is by index.
	entries []*replica
	// reported holds, by writer, the entries of its newest report.
	reported map[string][]*replica
	// failures are those for which a host has been replaced.
	failures []*workerpb.Failure
	// awaitsLeader is set while a request for replacements is open.
	awaitsLeader bool
	// hadOutage is set if the job has waited for a silent host or link during the step.
	hadOutage bool
	// reviewTime is the earliest next comparison of the copies' progress.
	reviewTime time.Time
	// slowHosts are those that the leader knew before the step, and those found in it.
	slowHosts []string
	// targetRates has the cutSchedule.targetRate that each writer has been sent. hasTargetRate is set once this step has measured it.
	targetRates   map[string]uint64
	hasTargetRate bool
}

func (c *Coordinator) newReplicaTable(plan *gangpb.CheckpointPlan, command *workerpb.Command) *replicaTable {
	maps.Copy(c.job.Addresses, plan.Addresses)
	table := &replicaTable{save: command.GetSave(), reported: map[string][]*replica{}, answers: map[string]*workerpb.Result{}}
	table.targetRates, table.slowHosts, table.substitutes = map[string]uint64{}, slices.Clone(plan.SlowHosts), plan.Substitutes
	for index, host := range append(slices.Clip(plan.RankReplicas), plan.DirectoryReplica) {
		writer := c.job.Coordinator
		if index < len(plan.RankReplicas) {
			writer = c.job.Ranks[index].Host
		}
		table.entries = append(table.entries, &replica{index: uint32(index), writer: writer, host: host, sequence: command.Sequence})
	}
	return table
}

// listHosts returns nil if t is nil.
func (t *replicaTable) listHosts() (hosts []string) {
	if t != nil {
		for _, entry := range t.entries {
			hosts = append(hosts, entry.host)
		}
	}
	return hosts
}

func (t *replicaTable) isDirectory(entry *replica) bool { return int(entry.index) == len(t.entries)-1 }

// observeCopies takes a report of a host whose answer to the owner's Save or Presave step is outstanding.
func (c *Coordinator) observeCopies(current *operation, writer string, copies []*workerpb.PendingCopy) {
	table := current.step.replicas
	for _, entry := range table.reported[writer] {
		entry.pending = nil
	}
	var reported, unconfirmed []*replica
	for _, pending := range copies {
		if int(pending.Index) >= len(table.entries) {
			continue
		}
		entry := table.entries[pending.Index]
		if pending.Sequence < entry.sequence {
			if !entry.redirectTime.IsZero() && entry.writer == writer && c.now.Sub(entry.redirectTime) >= redirectRetryDelay {
				unconfirmed = append(unconfirmed, entry)
			}
			continue
		}
		// After a local save, the rank may have left the writer.
		entry.writer, entry.pending, entry.sizeBytes, reported = writer, pending, pending.SizeBytes, append(reported, entry)
		if pending.TransferredBytes > entry.transferredBytes {
			entry.transferredBytes, entry.progressTime = pending.TransferredBytes, c.now
		}
		if c.isTransferPreempted(entry) {
			entry.meter, entry.progressTime = rateMeter{}, c.now
		} else if pending.RemainingBytes > 0 {
			entry.meter.addSample(progressSample{c.now, pending.SentBytes}, c.getRateWindow())
		}
	}
	table.reported[writer] = reported
	if len(unconfirmed) > 0 {
		c.sendRedirect(current, unconfirmed)
	}
}

// listPendingCopies returns the entries that writer is known to be saving.
func (s *step) listPendingCopies(writer string) []*replica {
	if s.results[s.indexes[writer]] != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.replicas.reported[writer]), func(entry *replica) bool { return entry.pending == nil })
}

// reviewReplicas asks for other hosts in place of those that have failed or, if none has, of slow ones.
func (c *Coordinator) reviewReplicas(owner protocol) {
	current := owner.getOperation().step
	table := current.replicas
	if table.hadOutage = table.hadOutage || c.isInOutage(); table.awaitsLeader || c.isInOutage() {
		return
	}
	var failed []replacement
	for _, writer := range current.hosts {
		for _, entry := range current.listPendingCopies(writer) {
			failure, state := entry.pending.Failure, c.hosts[entry.host]
			isSilence := failure.GetReporter() != ""
			switch {
			case failure == nil:
			case isSilence && state != nil && c.detector.uptime-state.reportUptime > c.detector.getTimeouts().Suspicion:
				// The job waits for this host anyway, or restarts.
			case isSilence && (state != nil || table.hadOutage) && !entry.isRepeated:
				// Both ends answer again, and the replica host has most of the image.
				entry.isRepeated = true
				c.redirect(owner.getOperation(), []*replica{entry})
			case len(entry.formerHosts) >= maxReplacementCount:
				c.abortForReplica(owner, table, failure)
				return
			default:
				failed = append(failed, replacement{entry: entry, failure: failure})
			}
		}
	}
	if len(failed) > 0 {
		c.requestReplacements(owner, failed, nil)
	} else if slow, avoidHosts := c.reviewSlowCopies(owner.getOperation()); len(slow) > 0 {
		c.requestReplacements(owner, slow, avoidHosts)
	}
}

func (t *replicaTable) describeReplacement(entry *replica) *gangpb.ReplicaReplacement {
	image := &gangpb.ReplicaReplacement{Writer: entry.writer, SizeBytes: entry.sizeBytes, ExcludedHosts: append(slices.Clone(entry.formerHosts), entry.host)}
	if substitute := t.substitutes[entry.writer]; substitute != "" {
		image.ExcludedHosts = append(image.ExcludedHosts, substitute)
	}
	if !t.isDirectory(entry) {
		image.Rank = &entry.index
	}
	return image
}

func (c *Coordinator) requestReplacements(owner protocol, replacements []replacement, avoidHosts []string) {
	current, request := owner.getOperation().step, c.newPlanRequest()
	table := current.replicas
	failures := slices.Clone(table.failures)
	for _, r := range replacements {
		image := table.describeReplacement(r.entry)
		image.IsOptional, image.FormerHost = r.failure == nil, r.formerHost
		if r.failure != nil && r.entry.trial != nil {
			image.FormerHost = r.entry.trial.host
		}
		request.Replacements, failures = append(request.Replacements, image), append(failures, r.failure)
	}
	for _, failure := range failures {
		if failure.GetIsReplicaDiskFault() {
			avoidHosts = append(avoidHosts, failure.Host)
		}
	}
	for _, host := range avoidHosts {
		if !slices.Contains(request.AvoidHosts, host) {
			request.AvoidHosts = append(request.AvoidHosts, host)
		}
	}
	table.awaitsLeader = true
	c.callLeader(request, func(reply Reply) {
		if table.awaitsLeader = false; c.isOpen(owner) && owner.getOperation().step == current {
			plan, _ := reply.Message.(*gangpb.CheckpointPlan)
			c.applyReplacements(owner, replacements, plan)
		}
	})
}

// applyReplacements takes the leader's answer for replacements, which is nil after a refusal.
func (c *Coordinator) applyReplacements(owner protocol, replacements []replacement, plan *gangpb.CheckpointPlan) {
	current := owner.getOperation().step
	table := current.replicas
	var redirected []*replica
	for position, r := range replacements {
		entry, host := r.entry, ""
		if position < len(plan.GetReplacements()) {
			host = plan.Replacements[position]
		}
		switch {
		case entry.pending == nil || current.results[current.indexes[entry.writer]] != nil:
			continue
		case host != "":
			c.emitRedirection(table, entry, host, r.describeReason())
			entry.formerHosts = append(slices.DeleteFunc(entry.formerHosts, func(former string) bool { return former == host }), entry.host)
			entry.host, entry.isRepeated, entry.trial = host, false, r.trial
			c.job.Addresses[host] = plan.Addresses[host]
			if r.failure != nil {
				table.failures = append(table.failures, r.failure)
			}
		case r.failure == nil:
			if table.reviewTime = c.now.Add(c.getRateWindow()); r.formerHost != "" {
				entry.trial = nil
			}
			continue
		case r.failure.Cause.GetKind() == gangpb.CauseDiskFull && !entry.isRepeated:
			// A full store frees its provisional images and its garbage.
			entry.isRepeated = true
		default:
			c.abortForReplica(owner, table, r.failure)
			return
		}
		redirected = append(redirected, entry)
	}
	c.redirect(owner.getOperation(), redirected)
}

func (c *Coordinator) emitRedirection(table *replicaTable, entry *replica, host, reason string) {
	image := gangpb.FormatRankImage(int(entry.index))
	if table.isDirectory(entry) {
		image = "the job directory"
	}
	c.emit(c.newCutEvent(gangpb.EventSaveRedirected, entry.writer, fmt.Sprintf("sends %s from host %s to host %s instead: %s", image, entry.writer, host, reason)))
}

// redirect starts new transfers to the hosts of entries, in which those of one writer are adjacent.
func (c *Coordinator) redirect(current *operation, entries []*replica) {
	for len(entries) > 0 {
		count := 1
		for count < len(entries) && entries[count].writer == entries[0].writer {
			count++
		}
		sequence := c.sendRedirect(current, entries[:count])
		for _, entry := range entries[:count] {
			entry.sequence, entry.pending, entry.progressTime, entry.meter = sequence, nil, c.now, rateMeter{}
		}
		entries = entries[count:]
	}
}

// sendRedirect tells the one writer of entries their hosts. observeCopies repeats it if it is lost.
func (c *Coordinator) sendRedirect(current *operation, entries []*replica) (sequence uint64) {
	step := &workerpb.Redirect{Operation: current.number, Replicas: map[uint32]string{}, Addresses: map[string]string{}}
	for _, entry := range entries {
		step.Replicas[entry.index], step.Addresses[entry.host] = entry.host, c.job.Addresses[entry.host].GetControl()
		entry.redirectTime = c.now
	}
	command := &workerpb.Command{Step: &workerpb.Command_Redirect{Redirect: step}}
	c.broadcast([]string{entries[0].writer}, 0, command, func(results, *workerpb.Failure) {})
	return command.Sequence
}

// abortForReplica ends an operation whose images cannot all get a second host. The next avoids all that have failed in it.
func (c *Coordinator) abortForReplica(owner protocol, table *replicaTable, failure *workerpb.Failure) {
	for _, earlier := range table.failures {
		c.recordFailedReplica(earlier)
	}
	c.failOperation(owner, failure)
}
