package dirformat

import "path"

// IsBytecodeCache reports whether name is the path of a file that Python validates against its source, and writes again as needed (PEP 3147).
func IsBytecodeCache(name string) bool {
	return path.Base(path.Dir(name)) == "__pycache__" && path.Ext(name) == ".pyc"
}
