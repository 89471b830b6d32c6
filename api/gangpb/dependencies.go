package gangpb

import "slices"

// HasOnlyOrderDependencies reports whether the job inherits no output from the jobs that it runs after, if there are any.
func (x *JobSpec) HasOnlyOrderDependencies() bool {
	return !slices.ContainsFunc(x.GetAfter(), func(dependency *Dependency) bool { return !dependency.GetIsOrderOnly() })
}
