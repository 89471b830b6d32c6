// Package manager runs one of a cluster's managers.
package manager

import (
	"context"
	"errors"
)

// Run serves until ctx ends or the manager fails.
func Run(ctx context.Context, config Config) error {
	return errors.ErrUnsupported
}
