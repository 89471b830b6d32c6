package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/internal/config"
	"github.com/gang-cluster/gang/internal/machine"
)

// Values of finding.Status.
const (
	findingOK      = "ok"
	findingWarning = "warning"
	findingError   = "error"
)

const maxListedHosts = 4

type finding struct {
	Check  string `json:"check"`
	Status string `json:"status"`
	Detail string `json:"detail"`
}

type findingListView []finding

func (a *application) newDoctorCommand() *cobra.Command {
	var options viewOptions
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check this machine and the cluster",
		Long: "Check that this machine can run an agent and, if a cluster is configured, that its hosts are up\n" +
			"and which isolation is in force on them. Exit with 1 if a check finds an error.",
		Example: "  gang doctor",
		Args:    expectArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			findings := slices.Concat(checkMachine(), a.checkCluster(command.Context()))
			if err := a.printView(findings, options); err != nil {
				return err
			}
			if slices.ContainsFunc(findings, func(f finding) bool { return f.Status == findingError }) {
				return exitCode(exitError)
			}
			return nil
		},
	}
	command.Flags().BoolVar(&options.json, "json", false, "print JSON")
	return command
}

func checkMachine() findingListView {
	findings := findingListView{{"privileges", findingOK, ""}}
	if !machine.IsPrivileged() {
		findings[0] = finding{"privileges", findingWarning, "`gang agent` needs root; `gang up` uses a user namespace, without cgroups"}
	}
	for _, check := range machine.ListChecks() {
		switch err := check.Run(); {
		case err == nil:
			findings = append(findings, finding{check.Name, findingOK, ""})
		case check.IsRequired:
			findings = append(findings, finding{check.Name, findingError, err.Error()})
		default:
			findings = append(findings, finding{check.Name, findingWarning, err.Error()})
		}
	}
	return findings
}

func (a *application) checkCluster(ctx context.Context) findingListView {
	if _, err := config.FindClientPath(); err != nil && a.configPath == "" {
		return findingListView{{"cluster", findingWarning, err.Error()}}
	}
	cluster, err := a.openClient()
	if err != nil {
		return findingListView{{"cluster", findingError, formatError(err)}}
	}
	defer cluster.Close()
	hosts, err := fetchHosts(ctx, cluster)
	if err != nil {
		return findingListView{{"cluster", findingError, formatError(err)}}
	}
	return slices.Concat(findingListView{{"cluster", findingOK, "a leader answers"}, checkHosts(hosts)}, checkIsolation(hosts))
}

func checkHosts(hosts hostListView) finding {
	var down []string
	for _, host := range hosts {
		if host.State == hostStateDown {
			down = append(down, host.Name)
		}
	}
	switch upCount := len(hosts) - len(down); {
	case upCount < 2:
		return finding{"hosts", findingError, fmt.Sprintf("%d up, and MPI jobs need 2 for the copies of a checkpoint", upCount)}
	case len(down) > 0:
		return finding{"hosts", findingWarning, "down: " + summarizeHosts(down)}
	}
	return finding{"hosts", findingOK, fmt.Sprintf("%d up", len(hosts))}
}

// checkIsolation returns one finding for each mechanism, with the detail of the first host that
// lacks it, or else of one that has it.
func checkIsolation(hosts hostListView) findingListView {
	details, lacking := map[string]string{}, map[string][]string{}
	for _, host := range hosts {
		for _, isolation := range host.Isolation {
			if len(lacking[isolation.Name]) == 0 {
				details[isolation.Name] = isolation.Detail
			}
			if !isolation.InForce {
				lacking[isolation.Name] = append(lacking[isolation.Name], host.Name)
			}
		}
	}
	var findings findingListView
	for _, name := range slices.Sorted(maps.Keys(details)) {
		result := finding{"isolation: " + name, findingOK, details[name]}
		if len(lacking[name]) > 0 {
			result.Status, result.Detail = findingWarning, fmt.Sprintf("not in force on %s: %s", summarizeHosts(lacking[name]), details[name])
		}
		findings = append(findings, result)
	}
	return findings
}

func summarizeHosts(names []string) string {
	if len(names) <= maxListedHosts {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedHosts], ", "), len(names)-maxListedHosts)
}

func (findings findingListView) writeText(output io.Writer, _ bool) error {
	rows := newTable(output)
	rows.addRow("CHECK", "STATUS", "DETAIL")
	for _, f := range findings {
		rows.addRow(f.Check, f.Status, f.Detail)
	}
	return rows.flush()
}
