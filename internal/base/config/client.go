package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/gang-cluster/gang/internal/base/pki"
)

const (
	// ClientFileName is the name of a client configuration within a data directory.
	ClientFileName = "client.yaml"
	// ClientPathVariable is the environment variable that names the client configuration.
	ClientPathVariable = "GANG_CONFIG"
)

// Client is the contents of a client configuration: one file that holds all that a user needs.
type Client struct {
	Managers []string `yaml:"managers"`
	// DataDirectory is the data directory on this machine that issued the file, if any.
	DataDirectory string `yaml:"data_dir,omitempty"`
	Authority     string `yaml:"authority"`
	Certificate   string `yaml:"certificate"`
	Key           string `yaml:"key"`
}

// NewClient returns the configuration with which the holder of credentials reaches managers.
func NewClient(managers []string, credentials *pki.Credentials) *Client {
	text := credentials.GetPEM()
	return &Client{Managers: managers, Authority: string(text.Authority), Certificate: string(text.Certificate), Key: string(text.Key)}
}

// ReadClient reads the client configuration at path.
func ReadClient(path string) (*Client, error) {
	client := &Client{}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.StringSliceVar(&client.Managers, "managers", nil, "")
	flags.StringVar(&client.DataDirectory, "data-dir", "", "")
	flags.StringVar(&client.Authority, "authority", "", "")
	flags.StringVar(&client.Certificate, "certificate", "", "")
	flags.StringVar(&client.Key, "key", "", "")
	// A program writes this file, so a $ in a path is not a variable.
	if err := visitEntries(path, func(e entry) error { return e.apply(flags) }); err != nil {
		return nil, fmt.Errorf("read client configuration: %w", err)
	}
	return client, nil
}

// Encode returns the text that ReadClient reads. It contains the private key.
func (c *Client) Encode() ([]byte, error) {
	return yaml.Marshal(c)
}

// ParseCredentials returns the credentials in the configuration.
func (c *Client) ParseCredentials() (*pki.Credentials, error) {
	return pki.ParseCredentials(pki.PEM{Authority: []byte(c.Authority), Certificate: []byte(c.Certificate), Key: []byte(c.Key)})
}

// GetStateDirectory returns the directory for this user's state, which need not exist.
func GetStateDirectory() (string, error) {
	if directory := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(directory) {
		return filepath.Join(directory, "gang"), nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "gang"), err
}

// GetDefaultDataDirectory returns the data directory of `gang up` without --data-dir.
func GetDefaultDataDirectory() (string, error) {
	directory, err := GetStateDirectory()
	return filepath.Join(directory, "cluster"), err
}

// DefaultManagerDirectory is the data directory of `gang manager`, which only its user can read.
const DefaultManagerDirectory = "/var/lib/gang/manager"

// FindClientPath returns $GANG_CONFIG, or else the first that exists of the default local
// cluster's configuration and ~/.config/gang/client.yaml.
func FindClientPath() (string, error) {
	if path := os.Getenv(ClientPathVariable); path != "" {
		return path, nil
	}
	var candidates []string
	if directory, err := GetDefaultDataDirectory(); err == nil {
		candidates = append(candidates, filepath.Join(directory, ClientFileName))
	}
	if directory, err := os.UserConfigDir(); err == nil {
		candidates = append(candidates, filepath.Join(directory, "gang", ClientFileName))
	}
	for _, path := range append(candidates, filepath.Join(DefaultManagerDirectory, ClientFileName)) {
		if _, err := os.Stat(path); err == nil {
			return path, nil
		}
	}
	return "", errors.New("no cluster is configured: save your credentials as ~/.config/gang/" + ClientFileName +
		", set " + ClientPathVariable + " to such a file, or start a local cluster with `gang up`")
}
