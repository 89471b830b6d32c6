package fault

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// The further entries of a prepared directory.
const (
	gangName              = "gang"
	scenarioDirectoryName = "scenario"
)

var exportFlag = flag.String("export", "", "absolute `directory` into which TestExport writes what -prepared needs; with -broken, also the broken builds")

// TestExport prepares the checks for other machines, which then need only MPICH's libraries, ip, ss,
// tc, nft and mkfs.ext4.
func TestExport(t *testing.T) {
	if *exportFlag == "" {
		t.Skip("select with -export")
	}
	stepperPath, shapes := prepareShapes(t, CampaignShapes)
	_, otherShapes := prepareShapes(t, slices.Concat([]Shape{scenarioShape, outageShape, failureShape}, FileShapes, overtakingShapes))
	requireSuccess(t, errors.Join(WriteShapes(*exportFlag, shapes), WriteShapes(filepath.Join(*exportFlag, scenarioDirectoryName), otherShapes)))
	testPath, err := os.Executable()
	requireSuccess(t, err)
	for name, path := range map[string]string{StepperName: stepperPath, gangName: getGangPath(t), "fault.test": testPath} {
		requireSuccess(t, runCommand("install", path, filepath.Join(*exportFlag, name)))
	}
	requireSuccess(t, buildCommand("test/fault/recorder", filepath.Join(*exportFlag, "recorder")))
	for _, d := range defects {
		if *brokenFlag {
			t.Run(d.name, func(t *testing.T) {
				t.Parallel()
				d.build(t, d.getPath(*exportFlag))
			})
		}
	}
}
