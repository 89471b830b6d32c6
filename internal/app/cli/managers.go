package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
)

func (a *application) newManagersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "managers",
		Short:   "List, add and remove managers",
		Example: "  gang managers\n  gang managers add d=10.0.0.4:7401\n  gang managers remove a",
		Args:    expectArguments(),
	}
	command.AddCommand(a.newAddManagerCommand(), a.newRemoveManagerCommand())
	return a.completeViewCommand(command, &viewOptions{}, func(ctx context.Context, cluster *client.Client, _ []string) (view, error) {
		return newManagerListView(cluster.ListManagers(ctx, &emptypb.Empty{}))
	})
}

func (a *application) newAddManagerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME=HOST:PORT",
		Short: "Admit a manager, and return when it has caught up and votes",
		Long: "Admit a manager, and return when it has caught up and votes. HOST:PORT is its --peer-listen. Start it, before or\n" +
			"after this command, with a copy of the authority directory and with --peers that list it and the others.",
		Example: "  gang managers add d=10.0.0.4:7401",
		Args:    expectArguments("NAME=HOST:PORT"),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			name, address, hasAddress := strings.Cut(arguments[0], "=")
			if !hasAddress {
				return usageError{fmt.Errorf("%q does not have the form NAME=HOST:PORT", arguments[0])}
			}
			progress := a.startProgress("waiting for manager " + replaceControlCharacters(name) + " to start and catch up")
			managers, err := newManagerListView(cluster.AddManager(ctx, &gangpb.AddManagerRequest{Name: name, PeerAddress: address}))
			if progress.stop(); err != nil {
				return err
			}
			return a.reportManagerChange("manager "+name+" has joined", managers)
		}),
	}
	a.addTimeoutFlag(command)
	return command
}

func (a *application) newRemoveManagerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "remove NAME",
		Short:   "Remove a manager, if a majority of the others is up",
		Example: "  gang managers remove a",
		Args:    expectArguments("NAME"),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			name := arguments[0]
			initial, err := newManagerListView(cluster.ListManagers(ctx, &emptypb.Empty{}))
			if err != nil {
				return err
			}
			managers, err := newManagerListView(cluster.RemoveManager(ctx, &gangpb.RemoveManagerRequest{Name: name}))
			if status.Code(err) == codes.NotFound && slices.ContainsFunc(initial, func(v managerView) bool { return v.Name == name }) {
				// An attempt has succeeded, and its reply was lost.
				managers, err = newManagerListView(cluster.ListManagers(ctx, &emptypb.Empty{}))
			}
			if err != nil {
				return err
			}
			return a.reportManagerChange("removed manager "+name, managers)
		}),
	}
	a.addTimeoutFlag(command)
	return command
}

func (a *application) reportManagerChange(result string, managers managerListView) error {
	if _, err := fmt.Fprintln(a.stdout, result); err != nil {
		return err
	}
	var peers []string
	for _, v := range managers {
		peers = append(peers, v.Name+"="+v.PeerAddress)
	}
	a.printMessage("set `peers: [%s]` on every manager, for a start with an empty disk; that needs no restart", strings.Join(peers, ", "))
	if len(managers) == 2 {
		a.printMessage("warning: two managers stop when either fails; add or remove one")
	}
	return nil
}

type managerView struct {
	Name        string `json:"name"`
	State       string `json:"state"`
	PeerAddress string `json:"peer_address"`
}

type managerListView []managerView

func newManagerListView(response *gangpb.ListManagersResponse, err error) (managers managerListView, _ error) {
	for _, manager := range response.GetManagers() {
		managers = append(managers, managerView{manager.GetName(), manager.GetState().FormatName(), manager.GetPeerAddress()})
	}
	return managers, err
}

func (managers managerListView) writeText(output io.Writer, hasHeader bool) error {
	rows := newTable(output)
	if hasHeader {
		rows.addRow("NAME", "STATE", "PEER-ADDRESS")
	}
	for _, v := range managers {
		rows.addRow(v.Name, v.State, v.PeerAddress)
	}
	return rows.flush()
}
