package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
)

// PEM is the text form of Credentials.
type PEM struct {
	Authority, Certificate, Key []byte
}

// Credentials are a certificate, its key, and the authority that peers must be signed by.
type Credentials struct {
	// text has the first certificate, and pair the current one.
	text        PEM
	pair        atomic.Pointer[tls.Certificate]
	authority   *x509.Certificate
	roots       *x509.CertPool
	identity    Identity
	revocations revocationTable
}

// ParseCredentials checks that the key matches the certificate, and that the certificate is
// current and signed by the authority.
func ParseCredentials(text PEM) (*Credentials, error) {
	pair, err := tls.X509KeyPair(text.Certificate, text.Key)
	if err != nil {
		return nil, fmt.Errorf("parse certificate and key: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text.Authority) {
		return nil, errors.New("parse authority: no PEM certificate")
	}
	chains, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: roots})
	if err != nil {
		return nil, fmt.Errorf("verify certificate %q: %w", pair.Leaf.Subject, err)
	}
	identity, err := parseIdentity(pair.Leaf)
	if err != nil {
		return nil, err
	}
	authority := chains[0][len(chains[0])-1]
	// A joining host knows only the authority's fingerprint, so the chain includes the authority.
	pair.Certificate = [][]byte{pair.Leaf.Raw, authority.Raw}
	credentials := &Credentials{text: text, authority: authority, roots: roots, identity: identity}
	credentials.pair.Store(&pair)
	return credentials, nil
}

// LoadCredentials reads what Save wrote. The error wraps fs.ErrNotExist if a file is missing.
func LoadCredentials(directory string) (*Credentials, error) {
	var text PEM
	var err error
	for name, contents := range map[string]*[]byte{AuthorityFile: &text.Authority, CertificateFile: &text.Certificate, KeyFile: &text.Key} {
		if *contents, err = os.ReadFile(filepath.Join(directory, name)); err != nil {
			return nil, fmt.Errorf("load credentials: %w", err)
		}
	}
	credentials, err := ParseCredentials(text)
	if err != nil {
		return nil, fmt.Errorf("load credentials from %s: %w", directory, err)
	}
	return credentials, nil
}

// Save writes the credentials to directory, readable only by the calling user.
func (c *Credentials) Save(directory string) error {
	err := writeFiles(directory, file{AuthorityFile, c.text.Authority}, file{KeyFile, c.text.Key}, file{CertificateFile, c.GetPEM().Certificate})
	if err != nil {
		return fmt.Errorf("save credentials of %s %s: %w", c.identity.Role, c.identity.Name, err)
	}
	return nil
}

// GetPEM returns the argument from which ParseCredentials builds equal credentials.
func (c *Credentials) GetPEM() PEM {
	return PEM{Authority: c.text.Authority, Certificate: encodeCertificate(c.pair.Load().Leaf.Raw), Key: c.text.Key}
}

// GetIdentity returns the identity in the certificate.
func (c *Credentials) GetIdentity() Identity {
	return c.identity
}

// GetAuthorityFingerprint returns the value of Authority.GetFingerprint for the signing authority.
func (c *Credentials) GetAuthorityFingerprint() string {
	return computeFingerprint(c.authority)
}

// NewServerConfig returns a configuration that requires a client certificate of this cluster.
func (c *Credentials) NewServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.pair.Load(), nil },
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              c.roots,
		SessionTicketsDisabled: true,
	}
}

// NewClientConfig returns a configuration that accepts any server of this cluster with role peer.
func (c *Credentials) NewClientConfig(peer Role) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: c.GetCertificate,
		RootCAs:              c.roots,
		ServerName:           GetServerName(peer),
	}
}

// NewJoinConfig returns a configuration for a host that has no credentials yet. It accepts only
// a manager whose authority has the given fingerprint.
func NewJoinConfig(fingerprint string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection replaces the standard verification, which needs the authority itself.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			authority := state.PeerCertificates[len(state.PeerCertificates)-1]
			if actual := computeFingerprint(authority); actual != fingerprint {
				return fmt.Errorf("manager's authority has fingerprint %s, expected %s", actual, fingerprint)
			}
			roots := x509.NewCertPool()
			roots.AddCert(authority)
			_, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: roots, DNSName: GetServerName(RoleManager)})
			return err
		},
	}
}
