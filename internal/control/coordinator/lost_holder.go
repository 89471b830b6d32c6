package coordinator

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/protocol/workerpb"
)

// A replica host that fails after it has confirmed a copy may have lost it, so no commit names that host. The copy's writer has
// answered by then. It gets the Save again, with another replica host, and sends only what that host lacks.

const (
	// maxSaveRepetitionCount bounds those steps in one operation.
	maxSaveRepetitionCount = 3
	// minCheckedSaveTime is the duration from which a save is worth a question to the leader. After a shorter one, a refused commit is.
	minCheckedSaveTime = time.Second
)

// listSecondHolders returns the replica hosts that answer names.
func listSecondHolders(answer *workerpb.Result) (hosts []string) {
	images := []*gangpb.SavedImage{answer.Directory, answer.Logs, answer.HostFiles, answer.DirectoryVolume}
	for _, image := range answer.Images {
		images = append(images, image.Image)
	}
	for _, image := range images {
		if holders := image.GetHolders(); len(holders) > 1 {
			hosts = append(hosts, holders[1].Host)
		}
	}
	return hosts
}

// findLoss returns the failure for which host was replaced, or nil. A full disk loses nothing.
func (t *replicaTable) findLoss(host string) *workerpb.Failure {
	for _, failure := range t.failures {
		if failure.Host == host && failure.Cause.GetKind() != gangpb.CauseDiskFull {
			return failure
		}
	}
	return nil
}

// findLostHolder returns the failure of a replaced host that answers name, or nil.
func (t *replicaTable) findLostHolder(answers results) *workerpb.Failure {
	for _, answer := range answers {
		for _, host := range listSecondHolders(answer) {
			if failure := t.findLoss(host); failure != nil {
				return failure
			}
		}
	}
	return nil
}

// recordHolders makes the entries name the stores that have confirmed the images in writer's answer. A Redirect may have come too late.
func (t *replicaTable) recordHolders(writer string) (entries []*replica) {
	answer := t.answers[writer]
	record := func(entry *replica, image *gangpb.SavedImage) {
		if holders := image.GetHolders(); len(holders) > 1 {
			entry.writer, entry.host, entry.sizeBytes, entries = writer, holders[1].Host, image.SizeBytes, append(entries, entry)
		}
	}
	for _, image := range answer.Images {
		if int(image.Rank) < len(t.entries)-1 {
			record(t.entries[image.Rank], image.Image)
		}
	}
	record(t.entries[len(t.entries)-1], answer.Directory)
	return entries
}

// listAnswers also returns the entries whose hosts have failed and, if doubtsIdleHosts, those whose hosts have no rank of the job.
// Only the leader knows about the latter.
func (c *Coordinator) listAnswers(table *replicaTable, doubtsIdleHosts bool) (answers results, doubtful []*replica) {
	for _, writer := range slices.Sorted(maps.Keys(table.answers)) {
		answers = append(answers, table.answers[writer])
		for _, entry := range table.recordHolders(writer) {
			if table.findLoss(entry.host) != nil || doubtsIdleHosts && c.hosts[entry.host] == nil {
				doubtful = append(doubtful, entry)
			}
		}
	}
	return answers, doubtful
}

// completeSave follows the last answer to a Save step.
func (c *Coordinator) completeSave(owner protocol, current *step) {
	table := current.replicas
	for index, host := range current.hosts {
		table.answers[host] = current.results[index]
	}
	owner.getOperation().savedReplicas = table
	answers, doubtful := c.listAnswers(table, c.now.Sub(current.startTime) >= minCheckedSaveTime)
	c.replaceLostHolders(owner, table, doubtful, func() {
		if failure := table.findLostHolder(answers); failure != nil {
			c.abortForReplica(owner, table, failure)
		} else {
			owner.completeStep(c, answers)
		}
	})
}

// replaceLostHolders repeats the save for those of doubtful whose hosts the leader replaces. If there is none, it calls continueWithoutChange.
func (c *Coordinator) replaceLostHolders(owner protocol, table *replicaTable, doubtful []*replica, continueWithoutChange func()) {
	if len(doubtful) == 0 || table.repetitionCount >= maxSaveRepetitionCount {
		continueWithoutChange()
		return
	}
	request := c.newPlanRequest()
	for _, entry := range doubtful {
		image := table.describeReplacement(entry)
		if table.findLoss(entry.host) == nil {
			image.FormerHost = entry.host
		}
		request.Replacements = append(request.Replacements, image)
	}
	for _, failure := range table.failures {
		request.AvoidHosts = append(request.AvoidHosts, failure.Host)
	}
	c.callLeader(request, func(reply Reply) {
		if !c.isOpen(owner) {
			return
		}
		plan, _ := reply.Message.(*gangpb.CheckpointPlan)
		var writers []string
		for position, host := range plan.GetReplacements() {
			if entry := doubtful[position]; host != "" && host != entry.host {
				c.emitRedirection(table, entry, host, "host "+entry.host+" has failed since it confirmed the copy")
				c.job.Addresses[host] = plan.Addresses[host]
				entry.formerHosts, entry.host, writers = append(entry.formerHosts, entry.host), host, append(writers, entry.writer)
			}
		}
		if len(writers) == 0 {
			continueWithoutChange()
		} else {
			c.repeatSave(owner, table, slices.Compact(slices.Sorted(slices.Values(writers))))
		}
	})
}

func (c *Coordinator) repeatSave(owner protocol, table *replicaTable, writers []string) {
	// The commit may have been refused.
	switch saving := owner.(type) {
	case *cut:
		saving.phase = cutSaving
	case *outputSave:
		saving.phase = cutSaving
	}
	save, hosts := proto.CloneOf(table.save), table.listHosts()
	save.Plan = &gangpb.CheckpointPlan{RankReplicas: hosts[:len(hosts)-1], DirectoryReplica: hosts[len(hosts)-1], Addresses: map[string]*gangpb.HostAddress{}}
	save.Plan.Substitutes = table.substitutes
	for _, host := range slices.AppendSeq(hosts, maps.Values(table.substitutes)) {
		save.Plan.Addresses[host] = c.job.Addresses[host]
	}
	save.RankHosts = nil // Ranks may have left their writers.
	c.runSaveStep(owner, writers, save.Plan, &workerpb.Command{Step: &workerpb.Command_Save{Save: save}})
	repeated := owner.getOperation().step.replicas
	repeated.answers, repeated.failures, repeated.repetitionCount = table.answers, table.failures, table.repetitionCount+1
	for index, entry := range repeated.entries {
		entry.writer, entry.formerHosts = table.entries[index].writer, table.entries[index].formerHosts
	}
}
