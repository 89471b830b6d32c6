package ptrace

import "testing"

func FuzzBuildForwardingImage(f *testing.F) {
	own, err := ReadVDSOImage()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(own)
	f.Add(own[:100])
	f.Fuzz(func(t *testing.T, foreign []byte) {
		if image, err := BuildForwardingImage(foreign, 1<<40); err == nil && len(image) != len(foreign) {
			t.Errorf("the image has %d bytes, expected %d", len(image), len(foreign))
		}
	})
}
