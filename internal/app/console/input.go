package console

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"unicode/utf8"

	"golang.org/x/term"

	"github.com/vanterra/mist/client"
)

// maxLineSize admits a description of the maximum size in which JSON escapes every byte.
const maxLineSize = 8 * client.MaxDescriptionSize

// terminalLineLength is the number of characters at which golang.org/x/term silently discards further keys.
const terminalLineLength = 4096

var errTerminalLineTooLong = fmt.Errorf("a line in a terminal has at most %d characters; use --description-file, or a pipe", terminalLineLength-1)

// LineReader returns the next line without its terminator, or io.EOF.
type LineReader func() (string, error)

// NewLineReader reads the lines of a pipe or file. It truncates a line to maxLineSize + 1 bytes, which the
// console then refuses.
func NewLineReader(input io.Reader) LineReader {
	reader := bufio.NewReaderSize(input, maxLineSize+1)
	return func() (string, error) {
		contents, hasMore, err := reader.ReadLine()
		line := string(contents)
		for hasMore && err == nil {
			_, hasMore, err = reader.ReadLine()
		}
		return line, err
	}
}

// Terminal is a terminal with line editing and history. Output appears above the line being typed.
type Terminal struct {
	*term.Terminal
	descriptor int
	savedState *term.State
	// isTruncated is set once the current line has lost a key.
	isTruncated bool
}

// OpenTerminal puts the terminal of input in raw mode, until Close. Control-C raises no signal in that
// mode, so the Terminal calls interrupt for it.
func OpenTerminal(input *os.File, output io.Writer, interrupt func()) (*Terminal, error) {
	descriptor := int(input.Fd())
	savedState, err := term.MakeRaw(descriptor)
	if err != nil {
		return nil, fmt.Errorf("configure the terminal: %w", err)
	}
	terminal := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{newInterruptReader(input, interrupt), output}, "mist> ")
	if width, height, err := term.GetSize(descriptor); err == nil && width > 0 {
		_ = terminal.SetSize(width, height) // It fails only if the output does.
	}
	t := &Terminal{Terminal: terminal, descriptor: descriptor, savedState: savedState}
	terminal.AutoCompleteCallback, terminal.History = t.handleKey, untruncatedHistory{terminal.History, t}
	return t, nil
}

// handleKey notes a key beyond terminalLineLength, and keeps a tab. term.Terminal would discard both.
func (t *Terminal) handleKey(line string, position int, key rune) (newLine string, newPosition int, isHandled bool) {
	isFull := utf8.RuneCountInString(line) == terminalLineLength
	t.isTruncated = isFull || t.isTruncated && line != ""
	if key != '\t' || isFull {
		return "", 0, false
	}
	return line[:position] + "\t" + line[position:], position + 1, true
}

// mayBeTruncated reports whether the current line has lost a key, unless the user has since deleted most of it.
func (t *Terminal) mayBeTruncated(line string) bool {
	length := utf8.RuneCountInString(line)
	return length == terminalLineLength || t.isTruncated && length > terminalLineLength/2
}

// untruncatedHistory omits the lines that ReadLine refuses.
type untruncatedHistory struct {
	term.History
	terminal *Terminal
}

func (h untruncatedHistory) Add(line string) {
	if !h.terminal.mayBeTruncated(line) {
		h.History.Add(line)
	}
}

// ReadLine is a LineReader. It returns a line that may be truncated with errTerminalLineTooLong, which does not end the input.
func (t *Terminal) ReadLine() (string, error) {
	line, err := t.Terminal.ReadLine()
	switch {
	case errors.Is(err, io.EOF):
	case t.mayBeTruncated(line):
		err = errTerminalLineTooLong
	case errors.Is(err, term.ErrPasteIndicator):
		err = nil
	}
	t.isTruncated = false
	return line, err
}

// Close removes the prompt and restores the terminal's mode.
func (t *Terminal) Close() error {
	t.SetPrompt("")
	_, err := t.Write(nil)
	return errors.Join(err, term.Restore(t.descriptor, t.savedState))
}

// IsTerminal reports whether stream, which is a reader or a writer, is a terminal.
func IsTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

type line struct {
	text string
	err  error
}

// isLast reports whether the input has ended or failed.
func (l line) isLast() bool { return l.err != nil && !errors.Is(l.err, errTerminalLineTooLong) }

func (l line) getExitError() error {
	if errors.Is(l.err, io.EOF) {
		return nil
	}
	return l.err
}

// readLines closes its channel at the end of the input. Nothing can interrupt a read of standard input,
// so its goroutine may outlive Run; it ends with that read.
func readLines(ctx context.Context, input LineReader) <-chan line {
	lines := make(chan line)
	go func() {
		defer close(lines)
		for {
			text, err := input()
			if errors.Is(err, io.EOF) {
				return
			}
			select {
			case lines <- line{text, err}:
			case <-ctx.Done():
				return
			}
		}
	}()
	return lines
}
