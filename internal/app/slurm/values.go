package slurm

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
)

const (
	// maxArrayTaskCount lets another job run after all tasks of an array.
	maxArrayTaskCount = 1000
	// maxArraySize is above every index.
	maxArraySize = 4_000_001
)

var timeLimitPattern = regexp.MustCompile(`^(?:(\d{1,4})-)?(\d{1,8})(?::(\d{1,8}))?(?::(\d{1,8}))?$`)

// parseTimeLimit accepts MINUTES[:SECONDS], HOURS:MINUTES:SECONDS and DAYS-HOURS[:MINUTES[:SECONDS]], and rounds up to a minute.
// It returns 0 for no limit.
func parseTimeLimit(text string) (time.Duration, error) {
	if slices.Contains([]string{"-1", "infinite", "unlimited"}, strings.ToLower(text)) {
		return 0, nil
	}
	match := timeLimitPattern.FindStringSubmatch(text)
	if match == nil {
		return 0, fmt.Errorf("%q is not a time limit such as 90 (minutes), 1:30:00 or 2-12", text)
	}
	unitSeconds := []int64{86400, 3600, 60, 1}
	if match[1] == "" && match[4] == "" {
		unitSeconds = []int64{0, 60, 1, 0}
	}
	var seconds int64
	for index, digits := range match[1:] {
		count, _ := strconv.ParseInt(digits, 10, 64) // An absent part is 0.
		seconds += count * unitSeconds[index]
	}
	if seconds > 1<<32 {
		return 0, fmt.Errorf("time limit %q is too large", text)
	}
	return time.Duration((seconds+59)/60) * time.Minute, nil
}

// parseMemory is config.Size with MiB as the default unit.
func parseMemory(text string) (size config.Size, err error) {
	if strings.Trim(text, "0123456789") == "" {
		text += "M"
	}
	if err = size.Set(text); err == nil && size == 0 {
		err = errors.New("0, for all memory of a node, is not supported, because jobs share hosts; give a size")
	}
	return size, err
}

// taskArray is the value of --array.
type taskArray struct {
	// indexes are ascending.
	indexes         []uint32
	step            uint32
	maxRunningCount uint32
}

var indexRangePattern = regexp.MustCompile(`^(\d{1,9})(?:-(\d{1,9})(?::(\d{1,9}))?)?$`)

func parseArray(text string) (array taskArray, err error) {
	ranges, limit, hasLimit := strings.Cut(text, "%")
	if hasLimit {
		count, err := strconv.ParseUint(limit, 10, 32)
		if err != nil {
			return array, fmt.Errorf("%q after %% is not a number of tasks", limit)
		}
		array.maxRunningCount = uint32(count)
	}
	isIndex := map[uint32]bool{}
	for item := range strings.SplitSeq(strings.TrimSuffix(strings.TrimPrefix(ranges, "["), "]"), ",") {
		match := indexRangePattern.FindStringSubmatch(item)
		if match == nil {
			return array, fmt.Errorf("%q is not an index or a range such as 0-15 or 0-15:4", item)
		}
		first, _ := strconv.Atoi(match[1]) // The pattern has checked all three.
		last, _ := strconv.Atoi(cmp.Or(match[2], match[1]))
		step, _ := strconv.Atoi(cmp.Or(match[3], "1"))
		if first > last || step == 0 || last >= maxArraySize {
			return array, fmt.Errorf("range %q is empty, has step 0 or exceeds the highest index, %d", item, maxArraySize-1)
		}
		for index := first; index <= last; index += step {
			if isIndex[uint32(index)] = true; len(isIndex) > maxArrayTaskCount {
				return array, fmt.Errorf("the array has more than %d tasks", maxArrayTaskCount)
			}
		}
		if match[3] != "" {
			array.step = cmp.Or(array.step, uint32(step))
		}
	}
	array.step = max(array.step, 1)
	array.indexes = slices.Sorted(maps.Keys(isIndex))
	return array, nil
}

// jobReference selects a job, an array, or some tasks of an array.
type jobReference struct {
	text   string
	number uint64
	// indexes is nil unless the reference has the form NUMBER_INDEX or NUMBER_[INDEXES].
	indexes []uint32
	// step follows the dot, and is "" for a whole job.
	step string
}

var jobReferencePattern = regexp.MustCompile(`^(\d{1,18})(?:_(\d+|\[[^]]+\]|\*))?(\.\w+)?$`)

func parseJobReference(text string) (jobReference, error) {
	match := jobReferencePattern.FindStringSubmatch(text)
	if match == nil {
		return jobReference{}, fmt.Errorf("%w: %q is not a number, or NUMBER_INDEX", errInvalidJobID, text)
	}
	reference := jobReference{text: text, step: strings.TrimPrefix(match[3], ".")}
	reference.number, _ = strconv.ParseUint(match[1], 10, 64) // The pattern has checked it.
	if match[2] == "" || match[2] == "*" {
		return reference, nil
	}
	array, err := parseArray(strings.Trim(match[2], "[]"))
	reference.indexes = array.indexes
	return reference, err
}

// parseJobReferences reads comma-separated lists. A comma between brackets separates indexes.
func parseJobReferences(lists []string) (references []jobReference, err error) {
	for _, text := range jobListItemPattern.FindAllString(strings.Join(lists, ","), -1) {
		reference, err := parseJobReference(text)
		if err != nil {
			return nil, err
		}
		references = append(references, reference)
	}
	return references, nil
}

var jobListItemPattern = regexp.MustCompile(`(?:\[[^]]*\]|[^,\s])+`)

func (r jobReference) matches(job *gangpb.JobSummary) bool {
	array := job.GetSlurm().GetArray()
	if r.indexes == nil {
		return job.GetNumber() == r.number || array != nil && array.GetJobNumber() == r.number
	}
	_, hasIndex := slices.BinarySearch(r.indexes, array.GetIndex())
	return array != nil && array.GetJobNumber() == r.number && hasIndex
}

// dependency is one job of --dependency.
type dependency struct {
	reference jobReference
	condition gangpb.DependencyCondition
	// isCorresponding makes each task of an array wait only for the task with its index.
	isCorresponding bool
}

var dependencyConditions = map[string]gangpb.DependencyCondition{
	"after":      gangpb.DependencyCondition_DEPENDENCY_CONDITION_STARTED,
	"afterany":   gangpb.DependencyCondition_DEPENDENCY_CONDITION_ENDED,
	"afterok":    gangpb.DependencyCondition_DEPENDENCY_CONDITION_SUCCEEDED,
	"aftercorr":  gangpb.DependencyCondition_DEPENDENCY_CONDITION_SUCCEEDED,
	"afternotok": gangpb.DependencyCondition_DEPENDENCY_CONDITION_FAILED,
}

func parseDependencies(text string) (dependencies []dependency, isSingleton bool, err error) {
	if strings.ContainsAny(text, "?+") {
		return nil, false, errors.New("alternatives (?) and delays (+TIME) are not supported")
	}
	for _, item := range splitItems([]string{text}) {
		kind, list, hasKind := strings.Cut(strings.ToLower(item), ":")
		if kind == "singleton" && !hasKind {
			isSingleton = true
			continue
		}
		if !hasKind {
			kind, list = "afterany", kind
		}
		condition, isKnown := dependencyConditions[kind]
		if !isKnown {
			return nil, false, fmt.Errorf("type %q is not one of after, afterany, afterok, afternotok, aftercorr and singleton", kind)
		}
		for id := range strings.SplitSeq(list, ":") {
			reference, err := parseJobReference(id)
			if err != nil {
				return nil, false, err
			}
			dependencies = append(dependencies, dependency{reference, condition, kind == "aftercorr"})
		}
	}
	return dependencies, isSingleton, nil
}

// patternValues holds what a filename pattern can name before the job has a number.
type patternValues struct {
	jobName, userName string
	// arrayIndex is noArrayIndex outside an array.
	arrayIndex uint32
}

// noArrayIndex is what Slurm substitutes for %a outside an array.
const noArrayIndex = 0xfffffffe

var filenameSymbolPattern = regexp.MustCompile(`(?s)%(\d*)(.?)`)

// expandFilename replaces the symbols of a filename pattern, and returns a pattern for gangpb.ExpandJobNumbers.
func expandFilename(pattern string, values patternValues) string {
	if strings.Contains(pattern, `\`) {
		return escapePercent(strings.ReplaceAll(pattern, `\`, ""))
	}
	return filenameSymbolPattern.ReplaceAllStringFunc(pattern, func(symbol string) string {
		match := filenameSymbolPattern.FindStringSubmatch(symbol)
		switch width := match[1]; match[2] {
		case "%":
			return "%%"
		case "j", "J":
			return "%" + width + "j"
		case "A":
			return symbol
		case "a":
			return gangpb.FormatPaddedNumber(uint64(values.arrayIndex), width)
		case "b":
			return gangpb.FormatPaddedNumber(uint64(values.arrayIndex%10), width)
		case "n", "t", "r":
			return gangpb.FormatPaddedNumber(0, width)
		case "N":
			return "rank-0"
		case "s":
			return "batch"
		case "u":
			return escapePercent(values.userName)
		case "x":
			return escapePercent(values.jobName)
		}
		return escapePercent(symbol)
	})
}

// escapePercent keeps gangpb.ExpandJobNumbers from changing text.
func escapePercent(text string) string { return strings.ReplaceAll(text, "%", "%%") }
