package main

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/config/listfile"
	"github.com/vanterra/mist/internal/config/safetext"
)

// parseBatch parses each argument, and the list at path, if that is not empty.
func parseBatch[T any](command *cobra.Command, arguments []string, path string,
	parseArgument func(string) (T, error), readList func(io.Reader) (listfile.List[T], error),
) (items []T, err error) {
	for _, argument := range arguments {
		item, err := parseArgument(argument)
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	if path == "" {
		if len(items) == 0 {
			return nil, errors.New("expected at least one argument, or --file")
		}
		return items, nil
	}
	input, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	list, err := readList(input)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, notice := range list.Notices {
		command.PrintErrf("%s: %s\n", path, notice)
	}
	if items = append(items, list.Items...); len(items) == 0 {
		return nil, fmt.Errorf("%s: the list is empty, expected at least one row below any title and header", path)
	}
	return items, nil
}

// formulaPattern matches a cell that a spreadsheet would evaluate, or unquote first. It omits telephone numbers.
var formulaPattern = regexp.MustCompile(`^ *([="@]|[+-].*[^0-9 ()./-])`)

// printRow writes one line of tab-separated cells that a terminal and a spreadsheet show as text.
func printRow(output io.Writer, cells ...string) {
	escaped := make([]string, len(cells))
	for index, cell := range cells {
		escaped[index] = safetext.Escape(cell)
		if formulaPattern.MatchString(cell) {
			escaped[index] = "'" + escaped[index]
		}
	}
	fmt.Fprintln(output, strings.Join(escaped, "\t"))
}
