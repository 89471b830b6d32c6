package step

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	"github.com/gang-cluster/gang/internal/host/step/launcher"
)

// The values of argument 0 that select a server or a launcher. The second is mirrored in guest/src/world.c.
const (
	serverName = "gang-slot"
	// launcherName is followed by the executable and the arguments of the launcher that the guest library has replaced.
	launcherName = "gang-launcher"
)

// init turns the process into a server or a launcher, if it was started as one in an allocation, and then
// never returns. The initializers of later packages, which would double the start-up time, do not run.
func init() {
	if len(os.Args) == 0 {
		return
	}
	name, arguments := filepath.Base(os.Args[0]), os.Args[1:]
	if name == "srun" {
		name, arguments = launcherName, append([]string{ExecutablePath}, os.Args...)
	}
	if name != serverName && name != launcherName || len(arguments) < 2 {
		return
	}
	allocation, err := readAllocation()
	if err != nil {
		return
	}
	runtime.GOMAXPROCS(1)
	exitCode := 1
	if name == serverName {
		var slot int
		if slot, err = strconv.Atoi(arguments[1]); err == nil {
			err = runServer(allocation, slot, arguments[2:])
		}
	} else {
		name = filepath.Base(arguments[1])
		var dialect launcher.Dialect
		if dialect, err = launcher.FindDialect(name, arguments[0]); err == nil {
			exitCode, err = runLauncher(allocation, name, dialect, arguments[2:])
		}
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "gang: %s: %v\n", name, err)
	}
	os.Exit(exitCode)
}
