package pki

import (
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"path/filepath"

	"github.com/gang-cluster/gang/internal/base/atomicfile"
)

// File names in the directory of an Authority or of Credentials.
const (
	AuthorityFile    = "ca.pem"
	AuthorityKeyFile = "ca-key.pem"
	CertificateFile  = "certificate.pem"
	KeyFile          = "key.pem"
)

type file struct {
	name     string
	contents []byte
}

// writeFiles writes in order, so the last file exists only if all do.
func writeFiles(directory string, files ...file) error {
	for _, file := range files {
		if err := atomicfile.Write(filepath.Join(directory, file.name), file.contents); err != nil {
			return err
		}
	}
	return nil
}

func encodeCertificate(certificateDER []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
}

func encodeKey(key *ecdsa.PrivateKey) ([]byte, error) {
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode key: %w", err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}
