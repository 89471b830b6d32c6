package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/base/config"
)

func (a *application) newDrainCommand() *cobra.Command {
	var (
		rack, reason    string
		startTime       config.Time
		evictionTimeout config.Duration
		command         *cobra.Command
	)
	startDrain := func(ctx context.Context, cluster *client.Client, host, rack string) ([]*gangpb.Host, error) {
		request := &gangpb.StartDrainRequest{Host: host, Rack: rack, Reason: reason}
		if command.Flags().Changed("at") {
			request.StartTime = timestamppb.New(time.Time(startTime))
		}
		if command.Flags().Changed("evict-after") {
			request.EvictionTimeout = durationpb.New(time.Duration(evictionTimeout))
		}
		response, err := cluster.StartDrain(ctx, request)
		return response.GetHosts(), err
	}
	rackHosts := map[string]*gangpb.Host{}
	command = a.newOperationCommand(operation{
		use: "drain HOST", summary: "Move all ranks and checkpoint copies off hosts or a rack, now or later",
		// Otherwise ranks could move to a host that is drained next.
		isConcurrent: true,
		listArguments: func(ctx context.Context, cluster *client.Client) (names []string, err error) {
			hosts, err := startDrain(ctx, cluster, "", rack)
			for _, host := range hosts {
				names, rackHosts[host.GetDescription().GetName()] = append(names, host.GetDescription().GetName()), host
			}
			slices.SortFunc(names, compareNames)
			return names, err
		},
		perform: func(ctx context.Context, cluster *client.Client, name string) (string, error) {
			host := rackHosts[name]
			if host == nil {
				hosts, err := startDrain(ctx, cluster, name, "")
				if err != nil {
					return "", err
				}
				host = hosts[0]
			}
			if command.Flags().Changed("at") && time.Until(time.Time(startTime)) > 0 {
				return describeHost(host, nil)
			}
			return describeHost(cluster.DrainHost(ctx, &gangpb.HostRequest{Host: name}))
		},
	})
	command.Long = "Take hosts out of service with no work lost, and return when they are drained. With a later --at,\n" +
		"return at once. `gang undrain` ends or cancels a drain."
	command.Example += "\n  gang drain --rack r12 --reason 'new switch' --at 08:00 --evict-after 30m"
	addRackFlag(command, &rack)
	command.Flags().StringVar(&reason, "reason", "", "`text` that 'gang hosts' and sinfo show")
	command.Flags().Var(&startTime, "at", "start at this time, such as 08:00, 2027-01-31T08:00 or now+1h (default: now)")
	command.Flags().Var(&evictionTimeout, "evict-after", "this long after the start, checkpoint the jobs that cannot move, and let them wait for hosts (default: never)")
	return command
}

func (a *application) newUndrainCommand() *cobra.Command {
	var rack string
	command := a.newOperationCommand(operation{
		use: "undrain HOST", summary: "Let drained or quarantined hosts take work again, or cancel a scheduled drain",
		listArguments: func(ctx context.Context, cluster *client.Client) (names []string, err error) {
			hosts, err := fetchHosts(ctx, cluster)
			for _, host := range hosts {
				if host.Rack == rack {
					names = append(names, host.Name)
				}
			}
			if err == nil && len(names) == 0 {
				err = fmt.Errorf("no host is in rack %q", rack)
			}
			return names, err
		},
		perform: func(ctx context.Context, cluster *client.Client, host string) (string, error) {
			return describeHost(cluster.UndrainHost(ctx, &gangpb.HostRequest{Host: host}))
		},
	})
	addRackFlag(command, &rack)
	return command
}

// addRackFlag lets --rack replace the command's arguments.
func addRackFlag(command *cobra.Command, rack *string) {
	command.Flags().StringVar(rack, "rack", "", "all hosts of this `rack`, instead of HOST")
	expectHosts := command.Args
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *rack == "" {
			return expectHosts(command, arguments)
		}
		if len(arguments) > 0 {
			return errors.New("both HOST and --rack are given, expected one of them")
		}
		return nil
	}
}

func describeHost(host *gangpb.Host, err error) (string, error) {
	view := newHostView(host)
	description := fmt.Sprintf("host %s is %s", view.Name, view.State)
	if time.Until(host.GetMaintenance().GetStartTime().AsTime()) > 0 {
		description += "; " + view.describeMaintenance()
	}
	return description, err
}

type maintenanceView struct {
	Reason       string  `json:"reason"`
	User         string  `json:"user"`
	StartTime    *string `json:"start_time"`
	EvictionTime *string `json:"eviction_time"`

	maintenance *gangpb.Maintenance
}

func newMaintenanceView(maintenance *gangpb.Maintenance) *maintenanceView {
	if proto.Size(maintenance) == 0 {
		return nil
	}
	return &maintenanceView{maintenance.GetReason(), maintenance.GetUser(), formatTime(maintenance.GetStartTime()), formatTime(maintenance.GetEvictionTime()), maintenance}
}

// describeMaintenance returns "" for a drain that has begun, and has neither a reason nor an eviction time.
func (v hostView) describeMaintenance() string {
	if v.Maintenance == nil {
		return ""
	}
	maintenance := v.Maintenance.maintenance
	startTime, evictionTime := maintenance.GetStartTime().AsTime(), maintenance.GetEvictionTime()
	if maintenance.GetReason() == "" && evictionTime == nil && time.Until(startTime) <= 0 {
		return ""
	}
	description := "drain from " + startTime.Local().Format(time.DateTime)
	if evictionTime != nil {
		description += ", eviction from " + evictionTime.AsTime().Local().Format(time.DateTime)
	}
	if maintenance.GetReason() != "" {
		description += ": " + maintenance.GetReason()
	}
	return description
}
