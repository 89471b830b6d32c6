package gangpb

import (
	"fmt"
	"slices"
	"strings"
)

// Values of Cause.Image, besides those of FormatRankImage.
const (
	ImageDirectory = "directory"
	ImageLogs      = "logs"
	ImageHostFiles = "host files"
)

// FormatRankImage returns the value of Cause.Image for the image of a rank.
func FormatRankImage(rank int) string {
	return fmt.Sprintf("rank %d", rank)
}

// FormatName returns the kind as users see it, such as "host_failed", or "" if it is unspecified.
func (x CauseKind) FormatName() string {
	if x == CauseKind_CAUSE_KIND_UNSPECIFIED {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(x.String(), "CAUSE_KIND_"))
}

// ListLostImages returns the images of the given checkpoint whose loss has ended an incarnation.
func (x *Cause) ListLostImages(checkpointID uint64) []string {
	if x.GetImage() == "" || x.GetCheckpointId() != checkpointID {
		return nil
	}
	return append(slices.Clone(x.GetEarlierImages()), x.GetImage())
}

// Short names of the cause kinds.
const (
	CauseHostFailed       = CauseKind_CAUSE_KIND_HOST_FAILED
	CauseHostUnreachable  = CauseKind_CAUSE_KIND_HOST_UNREACHABLE
	CauseConnectionLost   = CauseKind_CAUSE_KIND_CONNECTION_LOST
	CauseHostError        = CauseKind_CAUSE_KIND_HOST_ERROR
	CauseDiskFull         = CauseKind_CAUSE_KIND_DISK_FULL
	CauseImageLost        = CauseKind_CAUSE_KIND_IMAGE_LOST
	CauseUnexplainedKill  = CauseKind_CAUSE_KIND_UNEXPLAINED_KILL
	CauseRequested        = CauseKind_CAUSE_KIND_REQUESTED
	CauseDrain            = CauseKind_CAUSE_KIND_DRAIN
	CauseRankFailed       = CauseKind_CAUSE_KIND_RANK_FAILED
	CauseCannotRun        = CauseKind_CAUSE_KIND_CANNOT_RUN
	CauseTimeLimit        = CauseKind_CAUSE_KIND_TIME_LIMIT
	CauseStalled          = CauseKind_CAUSE_KIND_STALLED
	CauseMemoryLimit      = CauseKind_CAUSE_KIND_MEMORY_LIMIT
	CauseDependencyFailed = CauseKind_CAUSE_KIND_DEPENDENCY_FAILED
	CauseCanceled         = CauseKind_CAUSE_KIND_CANCELED
	CauseRefused          = CauseKind_CAUSE_KIND_REFUSED
	CauseRestartLimit     = CauseKind_CAUSE_KIND_RESTART_LIMIT
	CauseRootReplaced     = CauseKind_CAUSE_KIND_ROOT_REPLACED
	CauseUnsavableState   = CauseKind_CAUSE_KIND_UNSAVABLE_STATE
	CauseSignalMissed     = CauseKind_CAUSE_KIND_SIGNAL_MISSED
	CauseUploadTimeout    = CauseKind_CAUSE_KIND_UPLOAD_TIMEOUT
)
