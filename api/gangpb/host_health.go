package gangpb

import "strings"

// The kinds of HostFault, under short names.
const (
	FaultDiskFailed   = HostFaultKind_HOST_FAULT_KIND_DISK_FAILED
	FaultDiskStalled  = HostFaultKind_HOST_FAULT_KIND_DISK_STALLED
	FaultHealthCheck  = HostFaultKind_HOST_FAULT_KIND_HEALTH_CHECK
	FaultLink         = HostFaultKind_HOST_FAULT_KIND_LINK
	FaultFlapping     = HostFaultKind_HOST_FAULT_KIND_FLAPPING
	FaultMountMissing = HostFaultKind_HOST_FAULT_KIND_MOUNT_MISSING
)

// FormatName returns the kind as users see it, such as "disk_failed".
func (x HostFaultKind) FormatName() string {
	return strings.ToLower(strings.TrimPrefix(x.String(), "HOST_FAULT_KIND_"))
}
