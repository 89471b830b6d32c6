package cli

import (
	"context"
	"fmt"
	"os"
	"os/user"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gang-cluster/gang/api/client"
	"github.com/gang-cluster/gang/api/gangpb"
	"github.com/gang-cluster/gang/internal/app/daemon"
	"github.com/gang-cluster/gang/internal/base/atomicfile"
	"github.com/gang-cluster/gang/internal/base/config"
	"github.com/gang-cluster/gang/internal/base/nodepaths"
	"github.com/gang-cluster/gang/internal/base/pki"
)

const day = 24 * time.Hour

func (a *application) newTokenCommand() *cobra.Command {
	lifetime := config.Duration(day)
	var host string
	command := &cobra.Command{
		Use:     "token",
		Short:   "Print a token with which new agents join",
		Example: "  gang token > token\n  gang token --host host-17 --lifetime 10m",
		Args:    expectArguments(),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
			token, err := cluster.Membership.CreateJoinToken(ctx, &gangpb.CreateJoinTokenRequest{Lifetime: durationpb.New(time.Duration(lifetime)), Host: host})
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(a.stdout, daemon.FormatJoinToken(token))
			return err
		}),
	}
	command.Flags().Var(&lifetime, "lifetime", "how long the token is valid")
	command.Flags().StringVar(&host, "host", "", "the only host that may use it; needed for a known host that lost its disk")
	return command
}

func (a *application) newCredentialsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "credentials",
		Short: "Issue, renew and revoke credentials",
		Args:  expectArguments(),
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(a.newIssueCommand(), a.newRenewCommand(), a.newRevokeCommand())
	return command
}

func (a *application) newIssueCommand() *cobra.Command {
	request := &gangpb.IssueUserCertificateRequest{}
	lifetime := config.Duration(365 * day)
	var outputPath string
	command := &cobra.Command{
		Use:     "issue USER",
		Short:   "Print a client configuration for a user",
		Long:    "Print a client configuration, with a private key, for a user to keep in ~/.config/gang/client.yaml.",
		Example: "  gang credentials issue ada --output ada.yaml\n  gang credentials issue grace --admin --uid 1002 --gid 100",
		Args:    expectArguments("USER"),
	}
	command.RunE = a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) (err error) {
		if err := checkSecretFilePath(outputPath); err != nil {
			return err
		}
		request.Name, request.Lifetime = arguments[0], durationpb.New(time.Duration(lifetime))
		if hasUID, hasGID := command.Flags().Changed("uid"), command.Flags().Changed("gid"); hasUID != hasGID {
			return usageError{fmt.Errorf("set both --uid and --gid of %s, or neither", request.Name)}
		} else if !hasUID {
			if request.Uid, request.Gid, err = lookUpUser(request.Name); err != nil {
				return fmt.Errorf("%w; set --uid and --gid", err)
			}
		}
		credentials, err := requestCredentials(func(signingRequest []byte) (*gangpb.IssuedCertificate, error) {
			request.SigningRequest = signingRequest
			return cluster.Membership.IssueUserCertificate(ctx, request)
		})
		if err != nil {
			return err
		}
		return a.writeClientConfig(config.NewClient(cluster.GetManagers(), credentials), outputPath)
	})
	command.Flags().BoolVar(&request.Admin, "admin", false, "allow controlling hosts and all users' jobs")
	command.Flags().Var(config.NewDecimalValue(&request.Uid), "uid", "user ID of the user's jobs (default: from /etc/passwd)")
	command.Flags().Var(config.NewDecimalValue(&request.Gid), "gid", "group ID of the user's jobs (default: from /etc/passwd)")
	command.Flags().Var(&lifetime, "lifetime", "how long the credentials are valid")
	command.Flags().StringVar(&outputPath, "output", "", "write to this `file`, readable only by you")
	return command
}

func (a *application) newRenewCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "renew",
		Short:   "Replace an administrator's own key and certificate before they expire",
		Example: "  gang credentials renew",
		Args:    expectArguments(),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, _ []string) error {
			credentials, err := requestCredentials(func(signingRequest []byte) (*gangpb.IssuedCertificate, error) {
				return cluster.Membership.RenewCertificate(ctx, &gangpb.RenewCertificateRequest{SigningRequest: signingRequest})
			})
			if err != nil {
				return err
			}
			renewed := config.NewClient(cluster.GetManagers(), credentials)
			renewed.DataDirectory = cluster.GetDataDirectory()
			return a.writeClientConfig(renewed, cluster.GetConfigPath())
		}),
	}
}

func (a *application) newRevokeCommand() *cobra.Command {
	holder := &gangpb.CertificateHolder{}
	command := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke all credentials that a user or host has received so far",
		Long: "Revoke all credentials that a user or host has received so far, and close their connections.\n\n" +
			"A user's jobs run on. A host counts as failed, so drain it first if there is time; the join tokens\n" +
			"that it could use are deleted. Credentials that are issued afterwards are valid.",
		Example: "  gang credentials revoke ada\n  gang credentials revoke --host host-17",
		Args:    expectArguments("NAME"),
		RunE: a.withClient(func(ctx context.Context, cluster *client.Client, arguments []string) error {
			holder.Name = arguments[0]
			if _, err := cluster.Membership.RevokeCertificates(ctx, holder); err != nil {
				return err
			}
			_, err := fmt.Fprintf(a.stdout, "the credentials of %s are revoked\n", holder.Format())
			return err
		}),
	}
	command.Flags().BoolVar(&holder.IsHost, "host", false, "NAME is a host")
	return command
}

func lookUpUser(name string) (uid, gid uint32, err error) {
	account, err := user.Lookup(name)
	if err != nil {
		return 0, 0, err
	}
	parsedUID, err := strconv.ParseUint(account.Uid, 10, 32)
	if err != nil {
		return 0, 0, err
	}
	parsedGID, err := strconv.ParseUint(account.Gid, 10, 32)
	return uint32(parsedUID), uint32(parsedGID), err
}

func requestCredentials(sign func(signingRequest []byte) (*gangpb.IssuedCertificate, error)) (*pki.Credentials, error) {
	request, err := pki.NewRequest()
	if err != nil {
		return nil, err
	}
	issued, err := sign(request.DER)
	if err != nil {
		return nil, err
	}
	return request.BuildCredentials(issued.GetCertificate(), issued.GetAuthorityCertificate())
}

// writeClientConfig writes to standard output if path is empty.
func (a *application) writeClientConfig(client *config.Client, path string) error {
	contents, err := client.Encode()
	if err != nil {
		return err
	}
	if path != "" {
		if err = atomicfile.Write(path, contents); err == nil {
			a.hideFromJobs(path)
		}
		return err
	}
	_, err = a.stdout.Write(contents)
	return err
}

// checkSecretFilePath refuses an existing path that is not a regular file, such as /dev/null, which an atomic write would replace.
func checkSecretFilePath(path string) error {
	// Replacing a link would leave its target outdated, and following it would let its owner choose what is overwritten.
	if target, err := os.Readlink(path); err == nil {
		return fmt.Errorf("%s is a symbolic link to %s; name the file itself", path, target)
	}
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	}
	return nil
}

// hideFromJobs protects a secret file that root owns from jobs with user ID 0. Its mode protects it from all others.
func (a *application) hideFromJobs(path string) {
	if os.Geteuid() != 0 {
		return
	}
	if err := nodepaths.RegisterSecretFile(path); err != nil {
		a.printMessage("warning: a job with user ID 0 can read %s: %v", path, err)
	}
}
