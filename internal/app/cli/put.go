package cli

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/api/client"
)

func (a *application) newPutCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "put JOB FILE...",
		Short: "Copy files into the directory of a running job",
		Long: "Copy files into the job directory of a running MPI job, under their base names. Each appears\n" +
			"atomically. The command returns once a checkpoint includes them.",
		Example: "  gang put atlantic STOP\n  gang put atlantic --to forcing ~/new/wind.nc",
		Args: func(command *cobra.Command, arguments []string) error {
			return expectArguments("JOB", "FILE")(command, arguments[:min(len(arguments), 2)])
		},
		ValidArgsFunction: func(command *cobra.Command, arguments []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
			if len(arguments) > 0 {
				return nil, cobra.ShellCompDirectiveDefault
			}
			return a.completeJob(command, arguments, prefix)
		},
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			var files []client.FileUpload
			localPaths := map[string]string{}
			for _, localPath := range arguments[1:] {
				jobPath := filepath.Join(directory, filepath.Base(localPath))
				if other, exists := localPaths[jobPath]; exists {
					return fmt.Errorf("both %s and %s would become %s", other, localPath, jobPath)
				}
				localPaths[jobPath], files = localPath, append(files, client.FileUpload{LocalPath: localPath, JobPath: jobPath})
			}
			return cluster.PutFiles(ctx, arguments[0], files)
		}),
	}
	command.Flags().StringVar(&directory, "to", ".", "`directory` within the job directory that receives the files")
	a.addTimeoutFlag(command)
	return command
}
