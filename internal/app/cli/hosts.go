package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/hostlist"
)

const (
	hostStateDown      = "down"
	hostStateSuspected = "suspected"
)

// isUnheard reports whether the host is down or suspected.
func (v hostView) isUnheard() bool { return v.State == hostStateDown || v.State == hostStateSuspected }

func (a *application) newHostsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "hosts",
		Short: "List hosts and their reserved zones",
		Long: "List hosts. CPUS and MEMORY are the used and total reserved zone. NOISE is the share of it that other work\n" +
			"takes. COMMODITY is the share of its capacity that the commodity zone may use. ISOLATION counts the\n" +
			"mechanisms in force, which --json and `gang doctor` name. COORDINATES lists the jobs whose\n" +
			"coordinator and job directory are on the host. Labels, drains and faults follow the table.",
		Example: "  gang hosts\n  gang hosts --json",
		Args:    expectArguments(),
	}
	return a.completeViewCommand(command, &viewOptions{}, func(ctx context.Context, cluster *client.Client, _ []string) (view, error) {
		return fetchHosts(ctx, cluster)
	})
}

type hostView struct {
	Name                 string          `json:"name"`
	State                string          `json:"state"`
	AgentPID             int32           `json:"agent_pid"`
	CPUs                 []int32         `json:"cpus"`
	Reserved             reservedView    `json:"reserved"`
	Address              string          `json:"address"`
	Rack                 string          `json:"rack"`
	Labels               []string        `json:"labels"`
	CPUClass             string          `json:"cpu_class"`
	Version              string          `json:"version"`
	Noise                float64         `json:"noise"`
	ComputeSpeed         float64         `json:"compute_speed"`
	MemoryBytesPerSecond float64         `json:"memory_bytes_per_second"`
	CommodityShare       float64         `json:"commodity_share"`
	BatchJobCount        uint32          `json:"batch_job_count"`
	CoordinatedJobs      []string        `json:"coordinated_jobs"`
	StagingMemoryBytes   uint64          `json:"staging_memory_bytes"`
	StoreUsedBytes       uint64          `json:"store_used_bytes"`
	StoreFreeBytes       uint64          `json:"store_free_bytes"`
	Isolation            []isolationView `json:"isolation"`
	// Quarantine is nil unless the host is quarantined. Faults also has those that quarantine no host.
	Quarantine *quarantineView `json:"quarantine"`
	Faults     []faultView     `json:"faults"`
	// Maintenance is nil unless a drain has been requested.
	Maintenance *maintenanceView `json:"maintenance"`
}

type faultView struct {
	Kind   string `json:"kind"`
	Reason string `json:"reason"`
}

type quarantineView struct {
	faultView
	StartTime *string `json:"start_time"`
}

func newFaultView(fault *gangpb.HostFault) faultView {
	return faultView{Kind: fault.GetKind().FormatName(), Reason: fault.GetReason()}
}

type reservedView struct {
	CPUsTotal        uint32 `json:"cpus_total"`
	CPUsUsed         uint32 `json:"cpus_used"`
	MemoryBytesTotal uint64 `json:"memory_bytes_total"`
	MemoryBytesUsed  uint64 `json:"memory_bytes_used"`
}

type isolationView struct {
	Name    string `json:"name"`
	InForce bool   `json:"in_force"`
	Detail  string `json:"detail"`
}

func newHostView(host *gangpb.Host) hostView {
	description, load := host.GetDescription(), host.GetLoad()
	v := hostView{
		Name:     description.GetName(),
		State:    host.GetState().FormatName(),
		AgentPID: description.GetAgentPid(),
		CPUs:     append([]int32{}, description.GetCpus()...),
		Reserved: reservedView{
			CPUsTotal:        description.GetReservedCpuCount(),
			CPUsUsed:         host.GetReservedCpusUsed(),
			MemoryBytesTotal: description.GetReservedMemoryBytes(),
			MemoryBytesUsed:  host.GetReservedMemoryBytesUsed(),
		},
		Address:              description.GetAddress().GetControl(),
		Rack:                 description.GetRack(),
		Labels:               append([]string{}, description.GetLabels()...),
		Maintenance:          newMaintenanceView(host.GetMaintenance()),
		CPUClass:             description.GetCpuClass(),
		Version:              description.GetVersion(),
		Noise:                load.GetNoise(),
		ComputeSpeed:         load.GetComputeSpeed(),
		MemoryBytesPerSecond: load.GetMemoryBytesPerSecond(),
		CommodityShare:       load.GetCommodityShare(),
		BatchJobCount:        host.GetBatchJobCount(),
		CoordinatedJobs:      append([]string{}, host.GetCoordinatedJobs()...),
		StagingMemoryBytes:   description.GetStagingMemoryBytes(),
		StoreUsedBytes:       load.GetStoreUsedBytes(),
		StoreFreeBytes:       load.GetStoreFreeBytes(),
		Isolation:            []isolationView{},
		Faults:               []faultView{},
	}
	if quarantine := host.GetQuarantine(); quarantine != nil {
		v.Quarantine = &quarantineView{newFaultView(quarantine.GetFault()), formatTime(quarantine.GetStartTime())}
	}
	for _, fault := range host.GetFaults() {
		v.Faults = append(v.Faults, newFaultView(fault))
	}
	for _, isolation := range description.GetIsolation() {
		v.Isolation = append(v.Isolation, isolationView{isolation.GetName(), isolation.GetInForce(), isolation.GetDetail()})
	}
	return v
}

// compareNames orders host-2 before host-10.
func compareNames(a, b string) int {
	const digits = "0123456789"
	return cmp.Or(strings.Compare(strings.TrimRight(a, digits), strings.TrimRight(b, digits)), len(a)-len(b), strings.Compare(a, b))
}

type hostListView []hostView

func fetchHosts(ctx context.Context, cluster *client.Client) (hostListView, error) {
	response, err := cluster.ListHosts(ctx, &emptypb.Empty{})
	hosts := hostListView{}
	for _, host := range response.GetHosts() {
		hosts = append(hosts, newHostView(host))
	}
	slices.SortFunc(hosts, func(a, b hostView) int { return compareNames(a.Name, b.Name) })
	return hosts, err
}

func (hosts hostListView) writeText(output io.Writer, hasHeader bool) error {
	rows := newTable(output)
	if hasHeader {
		rows.addRow("NAME", "STATE", "PID", "CPUS", "MEMORY", "NOISE", "BATCH", "COMMODITY", "STORED", "ISOLATION", "COORDINATES")
	}
	for _, v := range hosts {
		rows.addRow(v.Name, v.State, strconv.Itoa(int(v.AgentPID)), v.Reserved.formatCPUs(), v.Reserved.formatMemory(), formatPercent(v.Noise),
			strconv.Itoa(int(v.BatchJobCount)), formatPercent(v.CommodityShare), formatCompactSize(v.StoreUsedBytes), v.formatIsolation(), strings.Join(v.CoordinatedJobs, ","))
	}
	if err := rows.flush(); err != nil || !hasHeader {
		return err
	}
	notes := newTable(output)
	for _, note := range slices.Concat(hosts.groupNotes(hostView.describeLabels), hosts.groupNotes(hostView.describeMaintenance)) {
		notes.addRow(note)
	}
	for _, v := range hosts {
		if note := v.describeFault(); note != "" {
			notes.addRow(note)
		}
	}
	return notes.flush()
}

// groupNotes returns a line for each distinct result of describe, except "", with the hosts that have it.
func (hosts hostListView) groupNotes(describe func(hostView) string) (notes []string) {
	namesByNote := map[string][]string{}
	for _, v := range hosts {
		if note := describe(v); note != "" {
			if namesByNote[note] = append(namesByNote[note], v.Name); len(namesByNote[note]) == 1 {
				notes = append(notes, note)
			}
		}
	}
	for index, note := range notes {
		notes[index] = "Host " + hostlist.Compress(namesByNote[note]) + ": " + note
	}
	return notes
}

func (v hostView) describeLabels() string {
	if len(v.Labels) == 0 {
		return ""
	}
	return "labels " + strings.Join(v.Labels, ",")
}

// describeFault returns a sentence, or "" for a host with no fault.
func (v hostView) describeFault() string {
	switch {
	case v.Quarantine != nil:
		return fmt.Sprintf("Host %s is quarantined: %s", v.Name, v.Quarantine.Reason)
	case len(v.Faults) > 0:
		return fmt.Sprintf("Host %s is faulty, but not quarantined: %s", v.Name, v.Faults[0].Reason)
	}
	return ""
}

// formatIsolation counts the mechanisms in force. `gang doctor` names them.
func (v hostView) formatIsolation() string {
	inForce := slices.DeleteFunc(slices.Clone(v.Isolation), func(isolation isolationView) bool { return !isolation.InForce })
	return fmt.Sprintf("%d/%d", len(inForce), len(v.Isolation))
}

func (v reservedView) formatCPUs() string {
	return fmt.Sprintf("%d/%d", v.CPUsUsed, v.CPUsTotal)
}

func (v reservedView) formatMemory() string {
	return formatCompactSize(v.MemoryBytesUsed) + "/" + formatCompactSize(v.MemoryBytesTotal)
}

// formatCompactSize has no space, so that a table's cell is one field for awk.
func formatCompactSize(byteCount uint64) string {
	return strings.ReplaceAll(humanize.IBytes(byteCount), " ", "")
}
