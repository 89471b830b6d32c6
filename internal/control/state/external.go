package state

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/gang-cluster/gang/internal/base/pki"
	"github.com/gang-cluster/gang/internal/base/retry"
)

// electionTTLSeconds is the lease of a leader on an external etcd. It is etcd's minimum with its
// default election timeout.
const electionTTLSeconds = 2

// external is an etcd cluster that the operator runs, compacts and defragments.
type external struct {
	name   string
	client *clientv3.Client
}

// openExternal uses TLS for https endpoints. It presents the manager's certificate, and accepts a
// server that the cluster's authority or one of the system's has signed.
func openExternal(ctx context.Context, config Config) (backend, error) {
	clientConfig := clientv3.Config{
		Endpoints:            config.Endpoints,
		Logger:               newEtcdLogger(config.Logger),
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: 2 * time.Second,
	}
	if !strings.HasPrefix(config.Endpoints[0], "http://") {
		var err error
		if clientConfig.TLS, err = buildExternalTLS(config.Credentials); err != nil {
			return nil, err
		}
	}
	client, err := clientv3.New(clientConfig)
	if err != nil {
		return nil, fmt.Errorf("connect to etcd at %v: %w", config.Endpoints, err)
	}
	for {
		attempt, cancel := context.WithTimeout(ctx, requestTimeout)
		_, err := client.Get(attempt, leaderKey)
		cancel()
		if err == nil {
			return &external{name: config.Name, client: client}, nil
		}
		if err := retry.Sleep(ctx, time.Second); err != nil {
			return nil, errors.Join(err, client.Close())
		}
		config.Logger.Warn("waiting for etcd", "endpoints", config.Endpoints, "error", err)
	}
}

func buildExternalTLS(credentials *pki.Credentials) (*tls.Config, error) {
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, fmt.Errorf("load the system's certificate authorities: %w", err)
	}
	roots.AppendCertsFromPEM(credentials.GetPEM().Authority)
	return &tls.Config{GetClientCertificate: credentials.GetCertificate, RootCAs: roots, MinVersion: tls.VersionTLS12}, nil
}

func (e *external) getClient() *clientv3.Client { return e.client }

func (e *external) awaitLeadership(ctx context.Context, resign func()) error {
	session, err := concurrency.NewSession(e.client, concurrency.WithTTL(electionTTLSeconds), concurrency.WithContext(ctx))
	if err != nil {
		return err
	}
	go func() {
		<-session.Done()
		resign()
		// Revoking the lease only spares the next leader the wait for its expiry.
		revocation, cancel := context.WithTimeout(e.client.Ctx(), time.Second)
		defer cancel()
		_, _ = e.client.Revoke(revocation, session.Lease())
	}()
	return concurrency.NewElection(session, electionPrefix).Campaign(ctx, e.name)
}

// transferLeadership has nothing to do: the term's end revokes its lease, and the next campaign queues behind the other managers'.
func (e *external) transferLeadership() error { return nil }

func (e *external) close() {
	_ = e.client.Close()
}
