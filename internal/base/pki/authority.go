package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"time"
)

const (
	// DefaultNodeLifetime is the lifetime of the certificates of managers and agents, which renew them.
	DefaultNodeLifetime = 365 * 24 * time.Hour
	// MaxLifetime bounds the lifetime of every certificate but the authority's.
	MaxLifetime       = 10 * 365 * 24 * time.Hour
	authorityLifetime = 2 * MaxLifetime
	// Certificates are backdated by clockSkew, so that hosts with a late clock accept them.
	clockSkew = time.Hour
)

// Authority signs the certificates of one cluster.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.PrivateKey
	keyPEM      []byte
}

// CreateAuthority generates an authority and saves it in directory, replacing any other.
func CreateAuthority(directory string) (*Authority, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "gang cluster authority"},
		NotBefore:             time.Now().Add(-clockSkew),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create authority certificate: %w", err)
	}
	keyPEM, err := encodeKey(key)
	if err != nil {
		return nil, err
	}
	authority, err := ParseAuthority(encodeCertificate(certificateDER), keyPEM)
	if err != nil {
		return nil, err
	}
	return authority, authority.Save(directory)
}

// ParseAuthority is the inverse of GetPEM.
func ParseAuthority(certificatePEM, keyPEM []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("parse authority: %w", err)
	}
	return &Authority{certificate: pair.Leaf, key: pair.PrivateKey, keyPEM: keyPEM}, nil
}

// LoadAuthority reads what Save wrote. The error wraps fs.ErrNotExist if directory holds no authority.
func LoadAuthority(directory string) (authority *Authority, err error) {
	var keyPEM []byte
	certificatePEM, err := os.ReadFile(filepath.Join(directory, AuthorityFile))
	if err == nil {
		keyPEM, err = os.ReadFile(filepath.Join(directory, AuthorityKeyFile))
	}
	if err == nil {
		authority, err = ParseAuthority(certificatePEM, keyPEM)
	}
	if err != nil {
		return nil, fmt.Errorf("load authority from %s: %w", directory, err)
	}
	return authority, nil
}

// Save writes the authority to directory, readable only by the calling user.
func (a *Authority) Save(directory string) error {
	certificatePEM, keyPEM := a.GetPEM()
	if err := writeFiles(directory, file{AuthorityKeyFile, keyPEM}, file{AuthorityFile, certificatePEM}); err != nil {
		return fmt.Errorf("save authority: %w", err)
	}
	return nil
}

// GetPEM returns the authority's certificate and its secret key.
func (a *Authority) GetPEM() (certificatePEM, keyPEM []byte) {
	return encodeCertificate(a.certificate.Raw), a.keyPEM
}

// GetFingerprint returns the SHA-256 digest of the authority's certificate in hexadecimal.
func (a *Authority) GetFingerprint() string {
	return computeFingerprint(a.certificate)
}

// GetCertificateDER returns the authority's certificate.
func (a *Authority) GetCertificateDER() []byte {
	return a.certificate.Raw
}

// IssueCredentials generates a key and certifies it for identity.
func (a *Authority) IssueCredentials(identity Identity, lifetime time.Duration) (*Credentials, error) {
	request, err := NewRequest()
	if err != nil {
		return nil, err
	}
	certificateDER, err := a.SignRequest(request.DER, identity, lifetime)
	if err != nil {
		return nil, err
	}
	return request.BuildCredentials(certificateDER, a.certificate.Raw)
}

// SignRequest certifies the key of a certificate request for identity. It ignores the names in
// the request.
func (a *Authority) SignRequest(csrDER []byte, identity Identity, lifetime time.Duration) (certificateDER []byte, err error) {
	if err := identity.validate(); err != nil {
		return nil, err
	}
	request, err := x509.ParseCertificateRequest(csrDER)
	if err == nil {
		err = request.CheckSignature()
	}
	if err != nil {
		return nil, fmt.Errorf("read certificate request of %s %s: %w", identity.Role, identity.Name, err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.Name, OrganizationalUnit: []string{string(identity.Role)}},
		NotBefore:   time.Now().Add(-clockSkew),
		NotAfter:    time.Now().Add(lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
		DNSNames:    []string{GetServerName(identity.Role)},
		URIs:        []*url.URL{identity.encodeURI()},
	}
	certificateDER, err = x509.CreateCertificate(rand.Reader, template, a.certificate, request.PublicKey, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate of %s %s: %w", identity.Role, identity.Name, err)
	}
	return certificateDER, nil
}

// Request is a new key with a certificate request for it. The key never leaves its host.
type Request struct {
	// DER is the argument for SignRequest.
	DER []byte
	key *ecdsa.PrivateKey
}

// NewRequest generates a key and a certificate request.
func NewRequest() (*Request, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	requestDER, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
	if err != nil {
		return nil, fmt.Errorf("create certificate request: %w", err)
	}
	return &Request{DER: requestDER, key: key}, nil
}

// BuildCredentials combines the request's key with the certificate that an authority signed.
func (r *Request) BuildCredentials(certificateDER, authorityDER []byte) (*Credentials, error) {
	keyPEM, err := encodeKey(r.key)
	if err != nil {
		return nil, err
	}
	return ParseCredentials(PEM{Authority: encodeCertificate(authorityDER), Certificate: encodeCertificate(certificateDER), Key: keyPEM})
}

func generateKey() (*ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	return key, nil
}

func computeFingerprint(certificate *x509.Certificate) string {
	digest := sha256.Sum256(certificate.Raw)
	return hex.EncodeToString(digest[:])
}
