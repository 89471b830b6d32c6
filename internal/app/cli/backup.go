package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/control/backup"
	"github.com/gang-cluster/gang/internal/control/state/statepb"
)

func (a *application) newBackupCommand() *cobra.Command {
	var authorityDirectory string
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the managers' records and the certificate authority",
		Long: "Save the managers' records and the certificate authority, while the cluster runs. Run it on a\n" +
			"manager's machine: the authority's key is read from disk. The file holds no checkpoints.",
		Example: "  gang backup /srv/backups/gang-$(date +%F).backup",
		Args:    expectArguments("FILE"),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			if err := checkSecretFilePath(arguments[0]); err != nil {
				return err
			}
			contents, err := buildBackup(ctx, cluster, authorityDirectory)
			if err != nil {
				return err
			}
			if err := backup.WriteFile(arguments[0], contents); err != nil {
				return err
			}
			a.hideFromJobs(arguments[0])
			a.printMessage("saved %s to %s; it holds the authority's key, so keep it secret", describeBackup(contents), arguments[0])
			return nil
		}),
	}
	command.Flags().StringVar(&authorityDirectory, "authority-dir", "", "`directory` of the certificate authority (default: that of the manager that wrote the client configuration)")
	return command
}

func buildBackup(ctx context.Context, cluster *client.Client, authorityDirectory string) (*statepb.Backup, error) {
	directory := daemon.GetAuthorityDirectory(cmp.Or(cluster.GetDataDirectory(), config.DefaultManagerDirectory), authorityDirectory)
	authority, err := pki.LoadAuthority(directory)
	if err != nil {
		return nil, fmt.Errorf("%w; run the backup on a manager's machine, or set --authority-dir", err)
	}
	if authority.GetFingerprint() != cluster.GetAuthorityFingerprint() {
		return nil, fmt.Errorf("%s holds the authority of another cluster", directory)
	}
	records, err := cluster.ReadRecords(ctx)
	if err != nil {
		return nil, err
	}
	contents := &statepb.Backup{FormatVersion: backup.FormatVersion, Time: timestamppb.Now(), Records: &statepb.Snapshot{}}
	contents.AuthorityCertificate, contents.AuthorityKey = authority.GetPEM()
	return contents, proto.Unmarshal(records, contents.Records)
}

func describeBackup(contents *statepb.Backup) string {
	return fmt.Sprintf("the authority, %s and %s as of %s", countNoun(len(contents.GetRecords().GetHosts()), "host"),
		countNoun(len(contents.GetRecords().GetJobs()), "job"), contents.GetTime().AsTime().Local().Format(time.DateTime))
}

func (a *application) newRestoreCommand() *cobra.Command {
	var dataDirectory, authorityDirectory string
	var finishes bool
	command := &cobra.Command{
		Use:   "restore FILE | --finish",
		Short: "Rebuild the managers from a backup",
		Long: "Prepare a manager's empty data directory from a backup. Stop all managers, run this on each, and\n" +
			"start them. Unfinished jobs come back suspended, and hosts delete nothing until `gang restore --finish`.",
		Example: "  gang restore gang.backup\n  gang restore --finish",
		Args:    cobra.MaximumNArgs(1),
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if finishes == (len(arguments) == 1) {
			return usageError{errors.New("expected either FILE or --finish")}
		}
		if finishes {
			return a.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
				_, err := cluster.FinishRestore(ctx, &emptypb.Empty{})
				return err
			})(command, nil)
		}
		contents, err := backup.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		if err := daemon.RestoreManager(dataDirectory, authorityDirectory, contents); err != nil {
			return err
		}
		a.printMessage("%s holds %s; do the same for every manager, then start them", dataDirectory, describeBackup(contents))
		return nil
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", config.DefaultManagerDirectory, "the manager's data `directory`")
	command.Flags().StringVar(&authorityDirectory, "authority-dir", "", "`directory` of the certificate authority (default DATA-DIR/authority)")
	command.Flags().BoolVar(&finishes, "finish", false, "let hosts delete data again; they keep that of unknown jobs for 7 days")
	return command
}
