package gangpb

import (
	"errors"
	"fmt"
)

// ClusterProtocolVersion is raised when nodes can no longer work with those of the previous release.
// The first release sends no version, which reads as 0.
const ClusterProtocolVersion = 4

// ErrProtocolMismatch means that an agent and the leader belong to incompatible releases.
var ErrProtocolMismatch = errors.New("cluster protocol versions differ")

// CheckProtocolVersions returns ErrProtocolMismatch unless both versions are equal.
func CheckProtocolVersions(agentVersion, leaderVersion uint32) error {
	if agentVersion == leaderVersion {
		return nil
	}
	return fmt.Errorf("%w: the agent has version %d and the leader version %d; install the same release of gang on both, and restart them",
		ErrProtocolMismatch, agentVersion, leaderVersion)
}
