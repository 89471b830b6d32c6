package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/host/machine"
)

// Values of finding.Status.
const (
	findingOK      = "ok"
	findingWarning = "warning"
	findingError   = "error"
)

const (
	maxListedHosts      = 4
	expiryWarningPeriod = 30 * day
	managerDialTimeout  = 2 * time.Second
)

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
		Long: "Check that this machine can run an agent, unless you only use a cluster elsewhere. If a cluster is\n" +
			"configured, check your credentials, its managers and hosts, and which isolation is in force.\n" +
			"Exit with 1 if a check finds an error.",
		Example: "  gang doctor",
		Args:    expectArguments(),
		RunE: func(command *cobra.Command, _ []string) error {
			findings := a.runChecks(command.Context())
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

func (a *application) runChecks(ctx context.Context) findingListView {
	if _, err := config.FindClientPath(); err != nil && a.configPath == "" {
		return append(checkMachine(), finding{"cluster", findingWarning, err.Error()})
	}
	cluster, err := a.openClient()
	if err != nil {
		return append(checkMachine(), finding{"cluster", findingError, formatError(err)})
	}
	defer cluster.Close()
	var findings findingListView
	if isRemoteUser := cluster.GetDataDirectory() == "" && !machine.IsPrivileged(); !isRemoteUser {
		findings = checkMachine()
	}
	findings = append(findings, checkCredentials(cluster), checkManagers(ctx, cluster.GetManagers()))
	hosts, err := fetchHosts(ctx, cluster)
	if err != nil {
		return append(findings, finding{"cluster", findingError, formatError(err)})
	}
	findings = append(findings, finding{"cluster", findingOK, "a leader answers"}, checkHosts(hosts),
		checkUniformity("host classes", hosts, func(host hostView) string { return host.CPUClass }, "a job runs, moves and restarts within one class of CPU features"),
		checkUniformity("host versions", hosts, func(host hostView) string { return host.Version }, "an upgrade is unfinished"))
	return append(findings, checkIsolation(hosts)...)
}

func checkCredentials(cluster *client.Client) finding {
	path, expiryTime := cluster.GetConfigPath(), cluster.GetExpiryTime()
	result := finding{"credentials", findingOK, fmt.Sprintf("%s, until %s, in %s", cluster.GetUserName(), expiryTime.Format(time.DateOnly), path)}
	if info, err := os.Stat(path); err == nil && info.Mode().Perm()&0o077 != 0 {
		result.Status, result.Detail = findingWarning, fmt.Sprintf("%s holds a private key and has mode %o; run `chmod 600` on it", path, info.Mode().Perm())
	} else if time.Until(expiryTime) < expiryWarningPeriod {
		result.Status = findingWarning
	}
	return result
}

// checkManagers finds a lost manager, which the leader's answers do not reveal.
func checkManagers(ctx context.Context, addresses []string) finding {
	var failures []string
	for _, address := range addresses {
		if conn, err := (&net.Dialer{Timeout: managerDialTimeout}).DialContext(ctx, "tcp", address); err != nil {
			failures = append(failures, address)
		} else {
			conn.Close()
		}
	}
	if len(failures) > 0 {
		return finding{"managers", findingWarning, "unreachable: " + strings.Join(failures, ", ")}
	}
	return finding{"managers", findingOK, fmt.Sprintf("%d reachable", len(addresses))}
}

// checkUniformity warns if the hosts that are up differ in a property.
func checkUniformity(check string, hosts hostListView, getProperty func(hostView) string, consequence string) finding {
	namesByValue := map[string][]string{}
	for _, host := range hosts {
		if host.State != hostStateDown {
			namesByValue[getProperty(host)] = append(namesByValue[getProperty(host)], host.Name)
		}
	}
	values := slices.Sorted(maps.Keys(namesByValue))
	if len(values) < 2 {
		return finding{check, findingOK, strings.Join(values, "")}
	}
	var groups []string
	for _, value := range values {
		groups = append(groups, fmt.Sprintf("%s on %s", value, summarizeHosts(namesByValue[value])))
	}
	return finding{check, findingWarning, consequence + ": " + strings.Join(groups, "; ")}
}

func checkHosts(hosts hostListView) finding {
	var down []string
	for _, host := range hosts {
		if host.isUnheard() {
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
