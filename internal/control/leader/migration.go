package leader

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/control/scheduler"
)

// ReserveMigration implements gangpb.ControlServer.ReserveMigration for the agent on host caller.
func (c *Core) ReserveMigration(caller string, request *gangpb.ReserveMigrationRequest) (*gangpb.ReserveMigrationResponse, error) {
	j, err := c.findIncarnation(caller, request.GetJob())
	if err != nil {
		return nil, err
	}
	migration := request.GetMigration()
	if j.GetMigration() == nil || j.GetMigration().GetOperation() != migration.GetOperation() {
		if migration.GetOperation() <= j.record.GetLastMigrationOperation() {
			return nil, status.Errorf(codes.Aborted, "migration %d of job %s has ended or was replaced", migration.GetOperation(), j.GetId())
		}
		destinations, err := c.selectDestinations(j, migration.GetRanks(), migration.GetDestination(), request)
		if err != nil {
			return nil, status.Errorf(codes.Aborted, "migrate ranks %v of job %s: %v", migration.GetRanks(), j.GetId(), err)
		}
		j.Migration = &gangpb.Migration{Operation: migration.GetOperation(), Ranks: slices.Clone(migration.GetRanks()), Destination: destinations[0]}
		if len(countNames(destinations)) > 1 {
			j.Migration.Destinations = destinations
		}
		j.record.LastMigrationOperation = migration.GetOperation()
		j.migrationSource = j.GetRanks()[migration.GetRanks()[0]].GetHost()
		c.saveJob(j)
	}
	return &gangpb.ReserveMigrationResponse{Migration: proto.CloneOf(j.GetMigration()), Addresses: c.collectAddresses(j.GetMigration().ListDestinations())}, nil
}

// selectDestinations returns a host for each of ranks that has room once the job's current reservation is
// released. If requested is not "", it is the only candidate. limits has the hosts to avoid, the most
// noise and the most hosts, and may be nil.
func (c *Core) selectDestinations(j *job, ranks []uint32, requested string, limits *gangpb.ReserveMigrationRequest) ([]string, error) {
	if len(ranks) == 0 {
		return nil, errors.New("there is no rank to move")
	}
	constraint := getConstraint(j.GetSpec())
	if h := c.hostsByName[requested]; h != nil && !constraint.IsMetBy(h.getLabels()) {
		return nil, newConstraintError(h, constraint)
	}
	if j.isBatch() && slices.Equal(ranks, []uint32{0}) {
		destination, err := c.selectBatchDestination(j, scheduler.BatchRequest{Host: requested, ExcludedHosts: limits.GetAvoidHosts(), AvoidHosts: limits.GetFailedDestinations()})
		return []string{destination}, err
	}
	request := scheduler.MigrationRequest{RankCount: len(ranks), Demand: j.getDemand(), CPUClass: j.record.GetCpuClass(), MaxNoise: limits.GetMaxNoise(), HostNeeds: c.getHostNeeds(j)}
	sizes := j.listImageSizes()
	for index, rank := range ranks {
		if int(rank) >= len(j.GetRanks()) || slices.Index(ranks, rank) != index {
			return nil, fmt.Errorf("rank %d is repeated or not in the range 0 to %d", rank, len(j.GetRanks())-1)
		}
		request.ExcludedHosts = append(request.ExcludedHosts, j.GetRanks()[rank].GetHost())
		request.Holders = append(request.Holders, listHolderHosts(findImage(j.GetCheckpoint(), imageName(rank)))...)
		request.RankSize.Bytes += sizes[rank].Bytes / int64(len(ranks))
		request.RankSize.ChangeBytes += sizes[rank].ChangeBytes / int64(len(ranks))
	}
	cluster := c.buildCluster((*host).isSchedulable)
	cluster.ReleaseJob(j.GetMigration().ListDestinations(), request.Demand, c.listMovedDiskCharges(j, ranks))
	if requested != "" {
		return slices.Repeat([]string{requested}, len(ranks)), c.checkDestination(cluster, request, requested, j.GetSpec().GetVMSize())
	}
	if source := c.hostsByName[j.GetRanks()[ranks[0]].GetHost()]; !source.isLeftUrgently() && !source.avoidsDisk() {
		// A move between hosts in service frees as many slots as it takes.
		c.reserveRecoverySlots(cluster, !source.isInService())
	}
	unlimited := request
	avoidedHosts := slices.Concat(limits.GetAvoidHosts(), c.listNeighborDestinations(j.GetRanks()[ranks[0]].GetHost()))
	request.ExcludedHosts = slices.Concat(request.ExcludedHosts, avoidedHosts)
	preferred := request
	preferred.ExcludedHosts = slices.Concat(request.ExcludedHosts, limits.GetFailedDestinations())
	for _, request := range []scheduler.MigrationRequest{preferred, request} {
		if destinations := cluster.SelectDestinations(request, int(limits.GetMaxDestinationCount())); destinations != nil {
			return destinations, nil
		}
	}
	unlimited.MaxNoise = 0
	if h := cluster.SelectDestination(unlimited); h != nil && slices.Contains(limits.GetAvoidHosts(), h.Name) {
		return nil, fmt.Errorf("host %s has room, but the job has just had noise or a failure there", h.Name)
	} else if h != nil && slices.Contains(avoidedHosts, h.Name) {
		return nil, fmt.Errorf("host %s has room, but a batch job that slows these ranks has been sent there", h.Name)
	} else if h != nil {
		return nil, fmt.Errorf("host %s has room, but %s, expected at most %.2f", h.Name, h.DescribeNoise(), request.MaxNoise)
	}
	unlimited.RankSize = scheduler.ImageSize{}
	if h := cluster.SelectDestination(unlimited); h != nil {
		return nil, newDiskSpaceError(h, request)
	}
	shortage := fmt.Sprintf("no other host of the job's CPU class has enough free slots (%d needed)", len(ranks)*j.GetSpec().GetVMSize())
	return nil, errors.New(mentionConstraint(shortage, constraint))
}

func (c *Core) checkDestination(cluster *scheduler.Cluster, request scheduler.MigrationRequest, name string, vmSize int) error {
	switch destination := cluster.FindHost(name); {
	case c.hostsByName[name] == nil:
		return fmt.Errorf("host %q does not exist", name)
	case slices.Contains(request.ExcludedHosts, name):
		return fmt.Errorf("the rank runs on host %s already", name)
	case destination == nil:
		return fmt.Errorf("host %s is not ready", name)
	case destination.CPUClass != request.CPUClass:
		return fmt.Errorf("host %s has CPU class %q, expected %q", name, destination.CPUClass, request.CPUClass)
	case destination.CountFreeSlots(request.Demand) < request.RankCount:
		if vmSize > 1 {
			return fmt.Errorf("host %s has no room for %d more ranks, in VMs of %d", name, request.RankCount*vmSize, vmSize)
		}
		return fmt.Errorf("host %s has %d free slots, expected at least %d", name, destination.CountFreeSlots(request.Demand), request.RankCount)
	case !request.HasDiskRoom(destination):
		return newDiskSpaceError(destination, request)
	}
	return nil
}

func newDiskSpaceError(destination *scheduler.Host, request scheduler.MigrationRequest) error {
	return fmt.Errorf("host %s has free slots, but %s of disk space for images, expected %s", destination.Name,
		humanize.IBytes(uint64(max(destination.Disk.RoomBytes, 0))), humanize.IBytes(uint64(request.ComputeDiskBytes(destination))))
}

// FinishMigration implements gangpb.ControlServer.FinishMigration for the agent on host caller.
// It returns ABORTED if the opposite outcome stands.
func (c *Core) FinishMigration(caller string, request *gangpb.FinishMigrationRequest) error {
	j, err := c.findIncarnation(caller, request.GetJob())
	if err != nil {
		return err
	}
	operation, migration := request.GetOperation(), j.GetMigration()
	isReserved := migration != nil && migration.GetOperation() == operation
	isCommitted := operation != 0 && operation == j.record.GetCommittedMigrationOperation()
	rankCount := len(j.GetSpec().ListVMRanks(migration.GetRanks()...))
	switch {
	case isCommitted && request.GetCommit():
	case isCommitted:
		return status.Errorf(codes.Aborted, "abort migration %d of job %s: it has committed", operation, j.GetId())
	case !request.GetCommit():
		c.abortMigration(j, operation)
	case !isReserved:
		return status.Errorf(codes.Aborted, "commit migration %d of job %s: it was aborted or replaced, or its destination failed", operation, j.GetId())
	case len(request.GetPids()) != rankCount:
		return status.Errorf(codes.Aborted, "commit migration %d of job %s: %d process IDs, expected %d", operation, j.GetId(), len(request.GetPids()), rankCount)
	default:
		j.vacatedSlots = slices.Repeat([]string{j.GetRanks()[migration.GetRanks()[0]].GetHost()}, len(migration.GetRanks()))
		for position, destination := range migration.ListDestinations() {
			j.Ranks[migration.GetRanks()[position]] = &gangpb.RankPlacement{Host: destination}
		}
		j.SetPIDs(migration.GetRanks(), request.GetPids())
		j.Migration, j.record.CommittedMigrationOperation = nil, operation
		c.saveJob(j)
	}
	return nil
}

// abortMigration releases the reservations up to operation, and refuses those that arrive late.
func (c *Core) abortMigration(j *job, operation uint64) {
	last := j.record.GetLastMigrationOperation()
	if operation > last || operation == last && j.GetMigration() != nil {
		j.Migration, j.record.LastMigrationOperation = nil, operation
		c.saveJob(j)
	}
}

// recordSwitchover takes each report of the job's coordinator. No job starts in the slots of a migration's source before the
// switchover has ended, because it would fail there for as long as an outage delays that.
func (c *Core) recordSwitchover(j *job, progress *gangpb.JobProgress) {
	if j.vacatedSlots != nil && !progress.GetIsSwitchingOver() {
		j.vacatedSlots = nil
		c.requestReconcile()
	}
}

// releaseMigrationSource tells a migration's source that the incarnation is ending, so that it does not
// keep slots for a switchover that nobody will complete.
func (c *Core) releaseMigrationSource(j *job) {
	const maxEndedCount = 4
	if h := c.hostsByName[j.migrationSource]; h != nil {
		h.endedIncarnations = append([]*gangpb.JobIncarnation{j.buildFence()}, h.endedIncarnations[:min(len(h.endedIncarnations), maxEndedCount-1)]...)
		c.staleHosts[h.name] = true
	}
	j.migrationSource, j.vacatedSlots = "", nil
}
