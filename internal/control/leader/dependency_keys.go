package leader

import (
	"strconv"
	"unique"

	"github.com/gang-cluster/gang/api/gangpb"
)

// dependencyKey is equal for jobs with the same owner and the same dependencies. Each task of an array may run after all tasks
// of another, so a pass over the jobs examines only one job with each key.
type dependencyKey unique.Handle[string]

// buildDependencyKey returns the zero value for a job without dependencies.
func buildDependencyKey(record *gangpb.Job) dependencyKey {
	if len(record.GetSpec().GetAfter()) == 0 {
		return dependencyKey{}
	}
	text := strconv.AppendQuote(nil, record.GetOwner().GetName())
	for _, dependency := range record.GetSpec().GetAfter() {
		text = append(append(text, dependency.GetJob()...), 0, byte(dependency.GetCondition()))
		text = strconv.AppendBool(text, dependency.GetIsOrderOnly())
	}
	return dependencyKey(unique.Make(string(text)))
}

// dependencyKeySet has the keys that a pass has examined.
type dependencyKeySet map[dependencyKey]bool

// addJob reports whether j is the first job with its key.
func (s dependencyKeySet) addJob(j *job) bool {
	isFirst := !s[j.dependencyKey]
	s[j.dependencyKey] = true
	return isFirst
}
