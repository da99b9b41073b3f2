package main

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// checkOutputs finds, before a long run and not after it, an output file that cannot be written or
// that would overwrite another file of the run. outputs maps flags to paths, which may be empty.
func checkOutputs(inputName string, inputs []string, outputs map[string]string) error {
	uses := map[string]string{}
	for _, input := range inputs {
		path, err := filepath.Abs(input)
		if err != nil {
			return err
		}
		uses[path] = inputName
	}
	for _, flag := range slices.Sorted(maps.Keys(outputs)) {
		if outputs[flag] == "" {
			continue
		}
		path, err := filepath.Abs(outputs[flag])
		if err != nil {
			return fmt.Errorf("%s: %w", flag, err)
		}
		if other, isUsed := uses[path]; isUsed {
			return fmt.Errorf("%s: %s is also %s", flag, outputs[flag], other)
		}
		uses[path] = flag
		if err := prepareOutput(outputs[flag]); err != nil {
			return fmt.Errorf("%s: %w", flag, err)
		}
	}
	return nil
}

// prepareOutput creates the directory of path, and checks that path is writable without changing it.
func prepareOutput(path string) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		path = filepath.Dir(path)
		err = os.MkdirAll(path, 0o750)
	case err == nil && info.IsDir():
		err = fmt.Errorf("%s is a directory", path)
	}
	if err != nil {
		return err
	}
	if err := unix.Access(path, unix.W_OK); err != nil {
		return fmt.Errorf("%s is not writable: %w", path, err)
	}
	return nil
}
