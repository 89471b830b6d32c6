package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

// GetCertificate returns the current certificate and its key. It suits tls.Config.GetClientCertificate.
func (c *Credentials) GetCertificate(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
	return c.pair.Load(), nil
}

// GetExpiryTime returns the end of the current certificate's validity.
func (c *Credentials) GetExpiryTime() time.Time {
	return c.pair.Load().Leaf.NotAfter
}

// GetRenewalTime returns the middle of the current certificate's lifetime.
func (c *Credentials) GetRenewalTime() time.Time {
	leaf := c.pair.Load().Leaf
	return leaf.NotAfter.Add(-leaf.NotAfter.Sub(leaf.NotBefore.Add(clockSkew)) / 2)
}

// Renew replaces the certificate with one from sign, in directory and for all later handshakes.
// The key stays, so that one atomic write suffices, also for etcd, which reads the files itself.
func (c *Credentials) Renew(directory string, sign func(signingRequest []byte) (certificateDER []byte, err error)) error {
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, c.pair.Load().PrivateKey)
	if err != nil {
		return fmt.Errorf("create certificate request: %w", err)
	}
	certificateDER, err := sign(request)
	if err != nil {
		return err
	}
	text := c.GetPEM()
	text.Certificate = encodeCertificate(certificateDER)
	renewed, err := ParseCredentials(text)
	if err != nil {
		return err
	}
	if renewed.identity != c.identity {
		return fmt.Errorf("the new certificate is for %+v, expected %+v", renewed.identity, c.identity)
	}
	if err := writeFiles(directory, file{CertificateFile, text.Certificate}); err != nil {
		return fmt.Errorf("save certificate: %w", err)
	}
	c.pair.Store(renewed.pair.Load())
	return nil
}

// IsExpired reports whether err is the rejection of a certificate outside its period of validity.
func IsExpired(err error) bool {
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	return isInvalid && invalid.Reason == x509.Expired
}
