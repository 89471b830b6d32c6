package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/app/web"
)

func (a *application) newDashboardCommand() *cobra.Command {
	var listenAddress string
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve the web dashboard on this machine",
		Long: "Serve the read-only web dashboard on a loopback address, with your credentials, until interrupted.\n" +
			"Each URL that it prints admits one browser.",
		Example: "  gang dashboard\n  ssh -t -L 7480:127.0.0.1:7480 login-node gang dashboard --listen 127.0.0.1:7480",
		Args:    expectArguments(),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
			if _, err := cluster.ListJobs(ctx, &gangpb.ListJobsRequest{ActiveOnly: true}); err != nil {
				return err
			}
			a.printMessage("open the newest URL below in a browser; Ctrl-C stops the dashboard")
			return web.Serve(ctx, web.Config{
				Cluster: cluster, ListenAddress: listenAddress, FormatError: formatError,
				OnLoginURL: func(loginURL string) { fmt.Fprintln(a.stdout, loginURL) },
			})
		}),
	}
	command.Flags().StringVar(&listenAddress, "listen", "127.0.0.1:0", "loopback `address`; port 0 selects a free port")
	return command
}
