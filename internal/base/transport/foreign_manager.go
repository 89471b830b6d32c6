package transport

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// A manager that starts alone on an empty disk founds a new cluster at an address of the existing one. A caller that
// knows several managers therefore says what it expects, and such a manager sends it on to the others.

const (
	expectedClusterKey = "gang-expected-cluster"
	// anyClusterWithHosts is what a caller without a cluster ID expects, until it has tried each manager once.
	anyClusterWithHosts = "*"
)

// SetClusterID makes the connection skip a single manager of another cluster, if it knows further managers.
func (c *LeaderConn) SetClusterID(clusterID string) { c.clusterID.Store(&clusterID) }

// addExpectedCluster returns the context of one attempt. mayTryOthers says that a refusal leads to a manager that has not been tried.
func (c *LeaderConn) addExpectedCluster(ctx context.Context, mayTryOthers bool) context.Context {
	switch clusterID := c.clusterID.Load(); {
	case len(c.managers.getConns()) < 2:
	case clusterID != nil:
		return metadata.AppendToOutgoingContext(ctx, expectedClusterKey, *clusterID)
	case mayTryOthers:
		return metadata.AppendToOutgoingContext(ctx, expectedClusterKey, anyClusterWithHosts)
	}
	return ctx
}

// CheckExpectedCluster returns UNAVAILABLE if the caller of the only manager of this cluster is looking for another.
func CheckExpectedCluster(ctx context.Context, clusterID string, hasHosts bool) error {
	for _, expected := range metadata.ValueFromIncomingContext(ctx, expectedClusterKey) {
		if expected == anyClusterWithHosts && !hasHosts {
			return status.Errorf(codes.Unavailable, "this manager is the only one of cluster %s, which has no hosts", clusterID)
		}
		if expected != anyClusterWithHosts && expected != clusterID {
			return status.Errorf(codes.Unavailable, "this manager is the only one of cluster %s, expected cluster %s; to join it and drop this host's checkpoints, "+
				"remove the file cluster-id from the agent's data directory, and restart the agent", clusterID, expected)
		}
	}
	return nil
}
