package daemon

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gang-cluster/gang/internal/base/metrics"
	"github.com/gang-cluster/gang/internal/base/pki"
)

const (
	// maxRenewalWait bounds one timer, which would miss a change of the clock or a suspension.
	maxRenewalWait = time.Hour
	// Failed renewals are repeated after a twentieth of the remaining validity, within these limits.
	minRenewalRetryDelay = 200 * time.Millisecond
	maxRenewalRetryDelay = time.Minute
	renewalTimeout       = 30 * time.Second
)

// signFunc returns a new certificate for the node's identity and the key of signingRequest.
type signFunc func(ctx context.Context, signingRequest []byte) (certificateDER []byte, err error)

// startServices renews credentials and serves metrics until ctx ends. It returns the registry for
// the node's own metrics.
func (p Process) startServices(ctx context.Context, credentials *pki.Credentials, sign signFunc) (prometheus.Registerer, error) {
	go p.renewPeriodically(ctx, credentials, sign)
	registry := metrics.NewRegistry(p.Version, credentials.GetExpiryTime)
	if p.MetricsAddress == "" {
		return registry, nil
	}
	return registry, metrics.StartServer(ctx, p.MetricsAddress, registry, p.Logger)
}

func (p Process) renewPeriodically(ctx context.Context, credentials *pki.Credentials, sign signFunc) {
	for {
		if !time.Now().Before(credentials.GetRenewalTime()) {
			attempt, cancel := context.WithTimeout(ctx, renewalTimeout)
			err := credentials.Renew(GetCredentialsDirectory(p.DataDirectory), func(request []byte) ([]byte, error) { return sign(attempt, request) })
			cancel()
			if err == nil {
				p.Logger.Info("renewed the certificate", "expiry_time", credentials.GetExpiryTime())
			} else if ctx.Err() == nil {
				p.Logger.Warn("cannot renew the certificate", "expiry_time", credentials.GetExpiryTime(), "error", err)
			}
		}
		retryDelay := min(max(time.Until(credentials.GetExpiryTime()).Abs()/20, minRenewalRetryDelay), maxRenewalRetryDelay)
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(max(time.Until(credentials.GetRenewalTime()), retryDelay), maxRenewalWait)):
		}
	}
}
