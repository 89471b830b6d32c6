// Package mpienv builds the environment that makes an MPI library use the virtual network and the
// agent's PMI server. The measurements behind the settings are in journal/mpi-environment.md.
package mpienv

import (
	"math"
	"regexp"
	"slices"
	"strconv"
)

// PMIDescriptor is a number that scripts seldom name, and that fits into the initial descriptor table of 64 entries.
const PMIDescriptor = 53

// Config describes one rank.
type Config struct {
	Rank      int
	RankCount int
	// RanksPerVM consecutive ranks share a VM. 0 means 1.
	RanksPerVM int
	// PMIDescriptor is the guest's descriptor number of the PMI socket.
	PMIDescriptor int
	// CPUCount is the number of CPUs reserved for the rank.
	CPUCount int
	// PMILibrary is the guest path of libpmi.so, which Open MPI loads.
	PMILibrary string
	// WorldIndex differs between the MPI programs that may run in one VM at the same time.
	WorldIndex int
}

var mpichSettings = []string{
	// OFI connects on demand, and UCX connects all pairs in MPI_Init. A build that has only UCX,
	// such as Debian's, ignores this setting.
	"MPIR_CVAR_CH4_NETMOD=ofi",
	"UCX_NET_DEVICES=eth0",
	// With its default spinlock, one thread of UCX spins while the other waits for the agent.
	"UCX_USE_MT_MUTEX=y",
	// A rank may be frozen for any length of time.
	"UCX_TCP_KEEPIDLE=inf",
	"UCX_KEEPALIVE_INTERVAL=inf",
	// Memory events patch the code pages of libc, and only RDMA transports need them.
	"UCX_MEM_EVENTS=no",
	// By default its diagnostics go to standard output, among the results.
	"UCX_LOG_FILE=stderr",
	"FI_PROVIDER=tcp",
	"FI_TCP_IFACE=eth0",
	// MPICH waits for the receiver's acknowledgement of each message above this size, 128 by default.
	"FI_TCP_MAX_INJECT=1024",
}

var openMPISettings = []string{
	"OMPI_MCA_pml=ob1",
	// This replaces the list in Debian's configuration, which also excludes pt2pt, the component for TCP.
	"OMPI_MCA_osc=^ucx",
	"OMPI_MCA_btl_tcp_if_include=eth0",
}

// separateRankSettings apply if each rank has a VM of its own.
var separateRankSettings = []string{"MPIR_CVAR_NOLOCAL=1", "UCX_TLS=tcp,self", "OMPI_MCA_btl=tcp,self"}

// sharedMemorySettings apply to ranks that share VMs.
var sharedMemorySettings = []string{
	// System V shared memory cannot be saved.
	"UCX_TLS=tcp,self,posix,cma",
	// Trees that follow the ranks' cores would make the order of a reduction depend on placement.
	"MPIR_CVAR_ENABLE_INTRANODE_TOPOLOGY_AWARE_TREES=0",
	// Open MPI 5 calls this component sm, and accepts the old name.
	"OMPI_MCA_btl=tcp,self,vader",
	// The guest library turns the yield into a sleep on shared CPUs, and otherwise into nothing.
	"OMPI_MCA_mpi_yield_when_idle=1",
}

// hwlocSettings keep hwloc from probing X11 displays and accelerators in every rank.
var hwlocSettings = []string{
	"HWLOC_COMPONENTS=-gl,-opencl",
	"HWLOC_PLUGINS_PATH=/nonexistent",
}

// BuildEnvironment returns the NAME=VALUE pairs that MPICH and Open MPI, versions 4 and 5, need. It does
// not depend on placement, so it stays valid when the rank moves.
func BuildEnvironment(config Config) []string {
	vmSize := max(config.RanksPerVM, 1)
	localRank := config.Rank % vmSize
	localCount := min(vmSize, config.RankCount-(config.Rank-localRank))
	nodeSettings := separateRankSettings
	if vmSize > 1 {
		// The guest libraries read this variable.
		nodeSettings = append([]string{"PMI_RANKS_PER_NODE=" + strconv.Itoa(vmSize)}, sharedMemorySettings...)
	}
	rankSettings := []string{
		"PMI_FD=" + strconv.Itoa(config.PMIDescriptor),
		"PMI_RANK=" + strconv.Itoa(config.Rank),
		"PMI_SIZE=" + strconv.Itoa(config.RankCount),
		// With it, the guest library stops a rank that would not join the others.
		"GANG_RANK_COUNT=" + strconv.Itoa(config.RankCount),
		"MPI_LOCALNRANKS=" + strconv.Itoa(localCount),
		"MPI_LOCALRANKID=" + strconv.Itoa(localRank),
		// Wrapper scripts that were written for Open MPI's mpirun read these.
		"OMPI_COMM_WORLD_RANK=" + strconv.Itoa(config.Rank),
		"OMPI_COMM_WORLD_SIZE=" + strconv.Itoa(config.RankCount),
		"OMPI_COMM_WORLD_LOCAL_RANK=" + strconv.Itoa(localRank),
		"OMPI_COMM_WORLD_LOCAL_SIZE=" + strconv.Itoa(localCount),
		// Open MPI 4 speaks PMI-1 through its flux component. Both versions name their shared memory after this number.
		"FLUX_JOB_ID=" + strconv.Itoa(1+config.WorldIndex%math.MaxUint16),
		"FLUX_PMI_LIBRARY_PATH=" + config.PMILibrary,
		formatThreadCount(config.CPUCount),
	}
	return slices.Concat(rankSettings, nodeSettings, mpichSettings, openMPISettings, hwlocSettings)
}

// formatThreadCount is needed because the host's CPU count and the rank's affinity can both differ from the reservation.
func formatThreadCount(cpuCount int) string {
	return "OMP_NUM_THREADS=" + strconv.Itoa(max(cpuCount, 1))
}

// BuildSingletonEnvironment returns the settings for an MPI program that a job script starts without a launcher.
func BuildSingletonEnvironment(cpuCount int) []string {
	settings := []string{formatThreadCount(cpuCount), "UCX_TLS=tcp,self", "OMPI_MCA_btl=tcp,self", "OMPI_MCA_ess_singleton_isolated=1"}
	return slices.Concat(settings, mpichSettings, openMPISettings, hwlocSettings)
}

var (
	rankVariables = regexp.MustCompile(`^((PMI|PMIX|HYDRA|HYDI|FLUX|OMPI_COMM_WORLD|OMPI_APP|OMPI_MCA_(ess|orte|pmix|plm)|I_MPI_(PMI|HYDRA))(_.*)?|` +
		`OMPI_UNIVERSE_SIZE|MPI_LOCALNRANKS|MPI_LOCALRANKID|GANG_RANK_COUNT)$`)
	networkVariables = regexp.MustCompile(`^((UCX|FI|PSM[23]?|OMPI_MCA_(btl|mtl|oob))(_.*)?|I_MPI_(FABRICS|OFI_PROVIDER)|OMPI_MCA_(pml|osc)|MPIR_CVAR_CH4_NETMOD)$`)
)

// DescribesRank reports whether the variable name tells MPI which launcher's job to join, and as which rank.
func DescribesRank(name string) bool { return rankVariables.MatchString(name) }

// SelectsNetwork reports whether the variable name chooses a network or its devices.
func SelectsNetwork(name string) bool {
	return name != "FI_PROVIDER_PATH" && networkVariables.MatchString(name)
}
