package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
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
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			return fmt.Errorf("%s: %s is a directory", flag, outputs[flag])
		}
		if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
			return fmt.Errorf("%s: %w", flag, err)
		}
	}
	return nil
}
