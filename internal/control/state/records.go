package state

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

// formatVersion is raised when an older release could no longer use the records.
const formatVersion = "1"

const (
	leaderKey        = "/gang/leader"
	lineageKey       = "/gang/lineage"
	managersKey      = "/gang/managers"
	outdatedKey      = "/gang/outdated"
	writeCountKey    = "/gang/write-count"
	electionPrefix   = "/gang/election"
	recordPrefix     = "/gang/records/"
	cleanupPrefix    = recordPrefix + "cleanups/"
	clusterKey       = recordPrefix + "cluster"
	eventPrefix      = recordPrefix + "events/"
	hostPrefix       = recordPrefix + "hosts/"
	jobPrefix        = recordPrefix + "jobs/"
	jobNumberKey     = recordPrefix + "last-job-number"
	limitPrefix      = recordPrefix + "limits/"
	removalPrefix    = recordPrefix + "removals/"
	restoreKey       = recordPrefix + "restore-pending"
	restoreTimeKey   = recordPrefix + "restore-time"
	revocationPrefix = recordPrefix + "revocations/"
	tokenPrefix      = recordPrefix + "tokens/"
	usagePrefix      = recordPrefix + "usage/"
	// versionKey sorts after all other records.
	versionKey = recordPrefix + "version"
)

// ErrUnreadable means that this release cannot use the stored records.
var ErrUnreadable = errors.New("stored records are unreadable")

func formatEventKey(sequence uint64) string {
	return fmt.Sprintf("%s%016x", eventPrefix, sequence)
}

func encodeChange(change *statepb.Change) ([]clientv3.Op, error) {
	var writes []clientv3.Op
	var failure error
	put := func(key string, record proto.Message) {
		if !record.ProtoReflect().IsValid() {
			return
		}
		value, err := proto.Marshal(record)
		if err != nil {
			failure = fmt.Errorf("encode %s: %w", key, err)
		}
		writes = append(writes, clientv3.OpPut(key, string(addChecksum(value))))
	}
	remove := func(prefix, name string) {
		if name != "" {
			writes = append(writes, clientv3.OpDelete(prefix+name))
		}
	}
	if change.GetClusterId() != "" {
		writes = append(writes, clientv3.OpPut(versionKey, formatVersion), clientv3.OpPut(clusterKey, change.GetClusterId()))
	}
	if change.IsRestorePending != nil {
		writes = append(writes, clientv3.OpPut(restoreKey, strconv.FormatBool(change.GetIsRestorePending())))
	}
	if number := change.GetLastJobNumber(); number != 0 {
		writes = append(writes, clientv3.OpPut(jobNumberKey, strconv.FormatUint(number, 10)))
	}
	put(restoreTimeKey, change.GetRestoreTime())
	put(hostPrefix+change.GetHost().GetDescription().GetName(), change.GetHost())
	put(jobPrefix+change.GetJob().GetJob().GetId(), change.GetJob())
	put(tokenPrefix+change.GetJoinToken().GetHash(), change.GetJoinToken())
	put(revocationPrefix+change.GetRevocation().GetHolder().Format(), change.GetRevocation())
	put(limitPrefix+change.GetLimits().GetSubject().Format(), change.GetLimits())
	if subject := change.GetRemovedLimits(); subject != nil {
		remove(limitPrefix, subject.Format())
	}
	for _, usage := range change.GetUsageRecords() {
		put(fmt.Sprintf("%s%d/%s", usagePrefix, usage.GetFirstDay(), usage.GetOwner()), usage)
	}
	for _, event := range change.GetEvents() {
		put(formatEventKey(event.GetSequence()), event)
	}
	remove(hostPrefix, change.GetRemovedHost())
	remove(jobPrefix, change.GetRemovedJob())
	if id := change.GetRemovedJob(); id != "" {
		writes = append(writes, clientv3.OpPut(removalPrefix+id, ""))
	}
	put(cleanupPrefix+change.GetCleanup().GetId(), change.GetCleanup())
	remove(cleanupPrefix, change.GetEndedCleanup())
	remove(removalPrefix, change.GetExpiredRemoval())
	remove(tokenPrefix, change.GetRemovedJoinToken())
	for _, sequence := range change.GetRemovedEvents() {
		writes = append(writes, clientv3.OpDelete(formatEventKey(sequence)))
	}
	return writes, failure
}

// decodeRecord adds one key's value to snapshot. It skips keys that a later release has added.
func decodeRecord(snapshot *statepb.Snapshot, key string, value []byte) error {
	var record proto.Message
	switch {
	case key == versionKey && string(value) != formatVersion:
		return fmt.Errorf("format version %q, expected %q: %w", value, formatVersion, ErrUnreadable)
	case key == clusterKey:
		snapshot.ClusterId = string(value)
		return nil
	case key == jobNumberKey:
		number, err := strconv.ParseUint(string(value), 10, 64)
		if err != nil {
			return fmt.Errorf("decode %s: %w: %w", key, err, ErrUnreadable)
		}
		snapshot.LastJobNumber = number
		return nil
	case key == restoreKey:
		snapshot.IsRestorePending = string(value) != "false"
		return nil
	case strings.HasPrefix(key, removalPrefix):
		snapshot.RemovedJobIds = append(snapshot.RemovedJobIds, strings.TrimPrefix(key, removalPrefix))
		return nil
	case key == restoreTimeKey:
		snapshot.RestoreTime = &timestamppb.Timestamp{}
		record = snapshot.RestoreTime
	case strings.HasPrefix(key, cleanupPrefix):
		record = appendNew(&snapshot.Cleanups)
	case strings.HasPrefix(key, hostPrefix):
		record = appendNew(&snapshot.Hosts)
	case strings.HasPrefix(key, jobPrefix):
		record = appendNew(&snapshot.Jobs)
	case strings.HasPrefix(key, tokenPrefix):
		record = appendNew(&snapshot.JoinTokens)
	case strings.HasPrefix(key, revocationPrefix):
		record = appendNew(&snapshot.Revocations)
	case strings.HasPrefix(key, limitPrefix):
		record = appendNew(&snapshot.Limits)
	case strings.HasPrefix(key, usagePrefix):
		record = appendNew(&snapshot.UsageRecords)
	case strings.HasPrefix(key, eventPrefix):
		record = appendNew(&snapshot.Events)
	default:
		return nil
	}
	value, err := verifyChecksum(value)
	if err == nil {
		err = proto.Unmarshal(value, record)
	}
	if err != nil {
		return fmt.Errorf("decode %s: %w: %w", key, err, ErrUnreadable)
	}
	return nil
}

func appendNew[T any](list *[]*T) *T {
	added := new(T)
	*list = append(*list, added)
	return added
}
