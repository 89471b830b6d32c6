package jobspec

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/gang-cluster/gang/internal/base/config"
)

// fixtureScript builds programs whose libraries lie in various directories.
const fixtureScript = `
mkdir -p run other app/bin app/lib deep extra conda/lib tools
echo 'int deep(void) { return 0; }' > deep.c
echo 'int deep(void); int near(void) { return deep(); }' > near.c
echo 'int near(void); int main(void) { return near(); }' > main.c
cc -shared -fPIC -o deep/libdeep.so deep.c
cc -shared -fPIC -o app/lib/libnear.so near.c -Ldeep -ldeep -Wl,-rpath,$PWD/deep
cc -o app/bin/model main.c -Lapp/lib -lnear -Wl,-rpath,'$ORIGIN/../lib'
cc -o run/bare main.c -Lapp/lib -lnear
cc -shared -fPIC -o conda/lib/libnear.so near.c deep.c
cc -o run/conda main.c -Lconda/lib -lnear -Wl,--disable-new-dtags,-rpath,$PWD/conda/lib
ln -s ../app/bin/model run/linked
cp /bin/true tools/interpreter
printf '#!%s/tools/interpreter -x\n' $PWD > run/script
printf '#!/usr/bin/env interpreter\n' > run/env-script
printf '#!/bin/sh\r\n' > run/crlf
printf '#!/absent\n' > run/orphan
printf '#!%s/run/loop\n' $PWD > run/loop
printf '#!/bin/sh\n' | tee run/both other/both other/only > run/plain
mkdir -p python/bin run/venv/bin
cp /bin/true python/bin/python3
ln -s $PWD/python/bin/python3 run/venv/bin/python
chmod +x run/*script run/crlf run/orphan run/loop run/both other/*
`

func createFixture(t *testing.T) string {
	t.Helper()
	if _, err := exec.LookPath("cc"); err != nil {
		t.Skip(err)
	}
	root, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	command := exec.Command("sh", "-ec", fixtureScript)
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return root
}

func TestProgramsAreResolvedWithTheirPaths(t *testing.T) {
	root := createFixture(t)
	submitter := Submitter{WorkingDirectory: root + "/other", Environment: []string{"PATH=/usr/bin:" + root + "/tools"}}
	for _, test := range []struct {
		name, program, variable string
		// expected is the program's path followed by the used paths, or a part of the error.
		expected string
	}{
		{"system program", "env", "", "/usr/bin/env"},
		{"input before current directory", "./both", "", "./both"},
		{"current directory", "./only", "", "~/other/only ~/other/only"},
		{"no slash", "both", "", "./both"},
		{"absolute path in input", "~/run/both", "", "./both"},
		{"transitive RUNPATH", "~/app/bin/model", "", "~/app/bin/model ~/app/bin/model ~/app/lib ~/app/lib/libnear.so ~/deep ~/deep/libdeep.so"},
		{"symbolic link keeps $ORIGIN", "./linked", "", "./linked ~/app/bin/model ~/app/lib ~/app/lib/libnear.so ~/deep ~/deep/libdeep.so"},
		{"LD_LIBRARY_PATH", "./bare", "LD_LIBRARY_PATH=~/app/lib:~/extra:~/absent:", "./bare ~/app/lib ~/app/lib/libnear.so ~/deep ~/deep/libdeep.so ~/extra"},
		{"RPATH", "./conda", "", "./conda ~/conda/lib ~/conda/lib/libnear.so"},
		{"interpreter", "./script", "", "./script ~/tools/interpreter"},
		{"interpreter through env", "./env-script", "", "./env-script ~/tools/interpreter"},
		{"Python environment in the input", "venv/bin/python", "", "./venv/bin/python ~/python/bin/python3"},
		{"arguments", "env A=1 ./conda --grid=../main.c ~/extra ~/absent", "", "/usr/bin/env ~/extra ~/main.c"},
		{"PYTHONPATH", "./both", "PYTHONPATH=~/extra", "./both ~/extra"},
		{"missing", "./absent", "", `program "./absent": no such file`},
		{"not in PATH", "absent", "", `program "absent": not found in PATH`},
		{"not executable", "./plain", "", `program "./plain": ~/run/plain is not executable (mode`},
		{"directory", "~/deep", "", "~/deep is not a regular file"},
		{"CRLF script", "./crlf", "", "line ends from CRLF to LF"},
		{"missing interpreter", "./orphan", "", `interpreter "/absent": no such file`},
		{"interpreter loop", "./loop", "", "more than 4 nested interpreters"},
	} {
		t.Run(test.name, func(t *testing.T) {
			expand := strings.NewReplacer("~", root).Replace
			job := config.NewJob()
			job.InputDirectory, job.Environment = "../run", strings.Fields(expand(test.variable))
			job.Programs = []config.Program{{Command: strings.Fields(expand(test.program))}}
			spec, err := submitter.BuildMPISpec(job)
			if err != nil {
				if !strings.Contains(err.Error(), expand(test.expected)) || !strings.Contains(test.expected, " ") {
					t.Fatalf("error %v, expected %s", err, test.expected)
				}
				return
			}
			actual := append([]string{spec.Programs[0].Path}, spec.UsedPaths...)
			if diff := cmp.Diff(expand(test.expected), strings.Join(actual, " ")); diff != "" {
				t.Error(diff)
			}
		})
	}
}

func TestBatchProgramIsUsed(t *testing.T) {
	directory := t.TempDir()
	executable := filepath.Join(t.TempDir(), "renamed")
	if err := os.WriteFile(executable, []byte("#!/bin/sh\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	job := config.NewJob()
	job.Programs = []config.Program{{Command: []string{"gang", "noise"}}}
	spec, err := Submitter{WorkingDirectory: directory, Environment: []string{"PATH=" + directory}, Executable: executable}.BuildBatchSpec(job, "")
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff([]string{executable, executable, directory, directory}, append(spec.UsedPaths, spec.Programs[0].Path, spec.WorkingDirectory, spec.OutputDirectory)); diff != "" {
		t.Error(diff)
	}
}

func FuzzResolveProgram(f *testing.F) {
	f.Add([]byte("#!/usr/bin/env -S A=1 sh\n"))
	f.Add([]byte("\x7fELF\x02\x01\x01"))
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, contents []byte) {
		if err := os.WriteFile(filepath.Join(directory, "program"), contents, 0o700); err != nil {
			t.Fatal(err)
		}
		resolver := newResolver(directory, directory, nil)
		if path, err := resolver.resolveProgram("./program"); err == nil && path != "./program" {
			t.Errorf("path %q, expected ./program", path)
		}
	})
}
