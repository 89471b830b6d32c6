package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gang-cluster/gang/api/gangpb"
)

// AgentState is what an agent last reported.
type AgentState struct {
	Description *gangpb.HostDescription
	// Report is nil before the first heartbeat.
	Report *gangpb.HostReport
	// LeaderContactTime is when the leader last sent a message.
	LeaderContactTime time.Time
}

// RegisterAgent exports what getState returns. registerer may be nil.
func RegisterAgent(registerer prometheus.Registerer, getState func() AgentState) {
	registerReader(registerer, func(emit emitter) {
		state := getState()
		emit.setGauge("gang_agent_leader_contact_timestamp_seconds", "When the leader last sent a message.", float64(state.LeaderContactTime.Unix()))
		emit.setGauge("gang_agent_reserved_cpus", "CPUs of the reserved zone.", float64(state.Description.GetReservedCpuCount()))
		emit.setGauge("gang_agent_reserved_memory_bytes", "Memory of the reserved zone.", float64(state.Description.GetReservedMemoryBytes()))
		for _, isolation := range state.Description.GetIsolation() {
			emit.setGauge("gang_agent_isolation_in_force", "Whether an isolation mechanism is in force.", convertBool(isolation.GetInForce()), "mechanism", isolation.GetName())
		}
		if state.Report == nil {
			return
		}
		load := state.Report.GetLoad()
		emit.setGauge("gang_agent_reserved_cpus_used", "Reserved CPUs that VMs hold.", float64(load.GetReservedCpusUsed()))
		emit.setGauge("gang_agent_reserved_memory_used_bytes", "Reserved memory that VMs hold.", float64(load.GetReservedMemoryBytesUsed()))
		emit.setGauge("gang_agent_noise_ratio", "Share of reserved CPU time lost to other work.", load.GetNoise())
		emit.setGauge("gang_agent_commodity_capacity_ratio", "Share of its capacity that the commodity zone may use.", load.GetCommodityShare())
		emit.setGauge("gang_agent_store_used_bytes", "Disk space that checkpoints take.", float64(load.GetStoreUsedBytes()))
		emit.setGauge("gang_agent_store_free_bytes", "Free disk space for checkpoints.", float64(load.GetStoreFreeBytes()))
		emit.setGauge("gang_agent_coordinated_jobs", "Jobs whose coordinator runs on this host.", float64(len(state.Report.GetProgress())))
	})
}
