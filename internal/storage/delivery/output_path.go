package delivery

import (
	"os"
	"path/filepath"

	"github.com/gang-cluster/gang/api/gangpb"
)

// IsOutputDirectory reports whether directory is the job's output directory, under any name.
func IsOutputDirectory(job *gangpb.Job, directory string) bool {
	output := job.GetSpec().GetOutputDirectory()
	absolute, _ := filepath.Abs(directory) // Without a current directory, a relative path matches nothing.
	actual, actualErr := os.Stat(directory)
	expected, expectedErr := os.Stat(output)
	return output != "" && absolute == output || actualErr == nil && expectedErr == nil && os.SameFile(actual, expected)
}
