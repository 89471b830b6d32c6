package slurm

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/hostlist"
)

var sinfoCommand = &Command{
	Name: "sinfo", printsTimes: true, Summary: "List the hosts, as one partition", run: (*Session).runSinfo,
	variables: map[string]string{"SINFO_FORMAT": "format"},
	options: newOptionTable(optionApplied, "o|format= O|Format= N|Node n|nodes= h|noheader p|partition= t|states= s|summarize R|list-reasons l|long").join(
		newOptionTable(optionIgnored, "a|all M|clusters|cluster= e|exact federation hide local noconvert S|sort= v|verbose"),
		newRefusedOptions("use `gang hosts`", "json? yaml? d|dead r|responding i|iterate="),
	),
}

// hostState is a state of a node in Slurm.
type hostState struct{ name, code string }

func getHostState(host *gangpb.Host) hostState {
	switch usedCount := host.GetReservedCpusUsed(); host.GetState() {
	case gangpb.HostState_HOST_STATE_READY:
		if usedCount == 0 {
			return hostState{"idle", "idle"}
		} else if usedCount < host.GetDescription().GetReservedCpuCount() {
			return hostState{"mixed", "mix"}
		}
		return hostState{"allocated", "alloc"}
	case gangpb.HostState_HOST_STATE_DOWN, gangpb.HostState_HOST_STATE_SUSPECTED:
		return hostState{"down", "down"}
	default:
		if usedCount > 0 {
			return hostState{"draining", "drng"}
		}
		return hostState{"drained", "drain"}
	}
}

// getHostReason returns why the host is out of service or is going to be, or "".
func getHostReason(host *gangpb.Host) string {
	switch state := host.GetState(); {
	case host.GetMaintenance() != nil:
		return cmp.Or(host.GetMaintenance().GetReason(), "drain")
	case host.GetQuarantine() != nil:
		return host.GetQuarantine().GetFault().GetKind().FormatName()
	case state != gangpb.HostState_HOST_STATE_READY:
		return state.FormatName()
	}
	return ""
}

// hostGroup is the hosts of one line.
type hostGroup []*gangpb.Host

func selectHostFormat(line commandLine) string {
	switch isLong := line.has("long"); {
	case line.has("list-reasons") && isLong:
		return "%20E %12u %19H %6t %N"
	case line.has("list-reasons"):
		return "%20E %9u %19H %N"
	case line.has("Node") && isLong:
		return "%#N  %.6D %.9P %.11T %4c %.8z %.6m %.8d %.6w %.8f %20E"
	case line.has("Node"):
		return "%#N  %.6D %.9P %6t"
	case line.has("summarize"):
		return "%#P %.5a %.10l %.16F %N"
	case isLong:
		return "%#P %.5a %.10l %.10s %.4r %.8h %.10g %.6D %.11T %N"
	}
	return "%#P %.5a %.10l %.6D %.6t %N"
}

// matches reports whether a value of --states selects the state.
func (h hostState) matches(name string) bool {
	return name == h.name || name == h.code || h.name == "mixed" && (name == "alloc" || name == "allocated") || h.name == "draining" && name == "drain"
}

func (s *Session) runSinfo(ctx context.Context, line commandLine) error {
	columns, err := parseColumns(line, selectHostFormat(line), s.listHostFields(line.listItems("partition")))
	if err != nil {
		return err
	}
	names, err := expandHostLists(line.listValues("nodes"))
	if err != nil {
		return err
	}
	cluster, err := s.Connect()
	if err != nil {
		return err
	}
	response, err := cluster.ListHosts(ctx, &emptypb.Empty{})
	if err != nil {
		return err
	}
	states := splitItems([]string{strings.ToLower(strings.Join(line.listValues("states"), ","))})
	hosts := slices.DeleteFunc(response.GetHosts(), func(host *gangpb.Host) bool {
		state := getHostState(host)
		return line.has("list-reasons") && getHostReason(host) == "" || len(names) > 0 && !slices.Contains(names, host.GetDescription().GetName()) ||
			len(states) > 0 && !slices.Contains(states, "all") && !slices.ContainsFunc(states, state.matches)
	})
	s.printLongHeader(line)
	return writeColumns(s.Stdout, columns, groupHosts(hosts, columns, line.has("Node")), !line.has("noheader"))
}

// groupHosts combines the hosts that differ only in fields that are sums or lists.
func groupHosts(hosts []*gangpb.Host, columns []column[hostGroup], isPerHost bool) (groups []hostGroup) {
	slices.SortFunc(hosts, func(first, second *gangpb.Host) int {
		return compareNaturally(first.GetDescription().GetName(), second.GetDescription().GetName())
	})
	groupIndexes := map[string]int{}
	for _, host := range hosts {
		key := ""
		for _, c := range columns {
			if !strings.Contains("DFCN", string(c.letter)) {
				key += c.format(hostGroup{host}) + "\n"
			}
		}
		if _, exists := groupIndexes[key]; !exists || isPerHost {
			groupIndexes[key], groups = len(groups), append(groups, nil)
		}
		groups[groupIndexes[key]] = append(groups[groupIndexes[key]], host)
	}
	return groups
}

// formatUsage returns ALLOCATED/IDLE/OTHER/TOTAL of what count returns for each host.
func (g hostGroup) formatUsage(count func(*gangpb.Host) (used, total uint32)) string {
	var allocatedCount, idleCount, totalCount uint32
	for _, host := range g {
		used, total := count(host)
		if allocatedCount, totalCount = allocatedCount+used, totalCount+total; host.GetState() == gangpb.HostState_HOST_STATE_READY {
			idleCount += total - used
		}
	}
	return fmt.Sprintf("%d/%d/%d/%d", allocatedCount, idleCount, totalCount-allocatedCount-idleCount, totalCount)
}

func (g hostGroup) formatNames() string {
	var names []string
	for _, host := range g {
		names = append(names, host.GetDescription().GetName())
	}
	return hostlist.Compress(names)
}

// listHostFields names the partition as requested, because a job may name any.
func (s *Session) listHostFields(partitions []string) []field[hostGroup] {
	constant := func(text string) func(hostGroup) string { return func(hostGroup) string { return text } }
	partition, marker := defaultPartition, "*"
	if len(partitions) > 0 && partitions[0] != defaultPartition {
		partition, marker = partitions[0], ""
	}
	return []field[hostGroup]{
		{'P', "Partition", "PARTITION", constant(partition + marker)},
		{'R', "PartitionName", "PARTITION", constant(partition)},
		{'a', "Available", "AVAIL", constant("up")},
		{'l', "Time", "TIMELIMIT", constant("infinite")},
		{'s', "Size", "JOB_SIZE", constant("1-infinite")},
		{'r', "Root", "ROOT", constant("no")},
		{'h', "OverSubscribe", "OVERSUBSCRIBE", constant("NO")},
		{'g', "Groups", "GROUPS", constant("all")},
		{'d', "Disk", "TMP_DISK", constant("0")},
		{'w', "Weight", "WEIGHT", constant("1")},
		{'z', "SocketCoreThread", "S:C:T", func(g hostGroup) string { return formatNumber(g[0].GetDescription().GetReservedCpuCount()) + ":1:1" }},
		{'G', "Gres", "GRES", constant("(null)")},
		{'f', "Features", "AVAIL_FEATURES", func(g hostGroup) string {
			return cmp.Or(strings.Join(g[0].GetDescription().GetLabels(), ","), "(null)")
		}},
		{'E', "Reason", "REASON", func(g hostGroup) string { return cmp.Or(getHostReason(g[0]), "none") }},
		{'u', "User", "USER", func(g hostGroup) string { return cmp.Or(g[0].GetMaintenance().GetUser(), "Unknown") }},
		{'H', "TimeStamp", "TIMESTAMP", func(g hostGroup) string {
			return s.formatTime(cmp.Or(g[0].GetMaintenance().GetStartTime(), g[0].GetQuarantine().GetStartTime()).GetSeconds(), "Unknown")
		}},
		{'V', "Cluster", "CLUSTER", constant(clusterName)},
		{'D', "Nodes", "NODES", func(g hostGroup) string { return formatNumber(len(g)) }},
		{'N', "NodeList", "NODELIST", hostGroup.formatNames},
		{'n', "NodeHost", "HOSTNAMES", hostGroup.formatNames},
		{'t', "StateCompact", "STATE", func(g hostGroup) string { return getHostState(g[0]).code }},
		{'T', "StateLong", "STATE", func(g hostGroup) string { return getHostState(g[0]).name }},
		{'c', "CPUs", "CPUS", func(g hostGroup) string { return formatNumber(g[0].GetDescription().GetReservedCpuCount()) }},
		{'m', "Memory", "MEMORY", func(g hostGroup) string { return formatNumber(g[0].GetDescription().GetReservedMemoryBytes() >> 20) }},
		{'F', "NodeAIOT", "NODES(A/I/O/T)", func(g hostGroup) string {
			return g.formatUsage(func(host *gangpb.Host) (uint32, uint32) { return min(host.GetReservedCpusUsed(), 1), 1 })
		}},
		{'C', "CPUsState", "CPUS(A/I/O/T)", func(g hostGroup) string {
			return g.formatUsage(func(host *gangpb.Host) (uint32, uint32) {
				return host.GetReservedCpusUsed(), max(host.GetDescription().GetReservedCpuCount(), host.GetReservedCpusUsed())
			})
		}},
	}
}
