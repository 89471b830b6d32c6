package transfer

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"
)

// CheckInput returns the error of PackInput for a directory that exceeds a limit or has an unreadable file.
func CheckInput(ctx context.Context, directory string, options PackOptions) error {
	scanner, err := scanInput(ctx, directory, options)
	if err != nil {
		return fmt.Errorf("read input directory %s: %w", directory, err)
	}
	for _, sourcePath := range scanner.sourcePaths {
		if err := unix.Access(sourcePath, unix.R_OK); err != nil {
			return fmt.Errorf("read input file %s: %w", sourcePath, err)
		}
	}
	return nil
}
