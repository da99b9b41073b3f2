package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/console"
	"github.com/vanterra/mist/internal/config/textfile"
)

const maxPassphraseAttempts = 3

var errInterrupted = errors.New("interrupted")

// isInteractive reports whether a person runs the command. A script is asked no optional question.
func isInteractive(command *cobra.Command) bool {
	return console.IsTerminal(command.InOrStdin()) && console.IsTerminal(command.ErrOrStderr())
}

// promptLine reads a line from the controlling terminal, so that standard input can carry a file.
func promptLine(command *cobra.Command, prompt string, isSecret bool) (string, error) {
	device, err := os.OpenFile("/dev/tty", os.O_RDWR, 0)
	if err != nil {
		return "", err
	}
	defer device.Close()
	descriptor := int(device.Fd())
	savedState, err := term.MakeRaw(descriptor)
	if err != nil {
		return "", err
	}
	defer term.Restore(descriptor, savedState) //nolint:errcheck // It fails only if the terminal is gone.
	lines := make(chan string, 1)
	go func() { // Nothing can interrupt the read, so after a signal the goroutine ends with the process.
		defer close(lines)
		terminal := term.NewTerminal(device, prompt)
		readLine := terminal.ReadLine
		if isSecret {
			readLine = func() (string, error) { return terminal.ReadPassword(prompt) }
		}
		if line, err := readLine(); err == nil || errors.Is(err, term.ErrPasteIndicator) {
			lines <- line
		}
	}()
	select {
	case line, isComplete := <-lines:
		if isComplete {
			return line, nil
		}
	case <-command.Context().Done():
	}
	fmt.Fprint(device, "\r\n")
	return "", errInterrupted
}

// passphraseFlag reads its file once, while the flags are parsed, because the file may be a pipe.
type passphraseFlag struct {
	secret client.Secret
	// isInUse is set once secret has decrypted something.
	isInUse bool
}

// checkNewPassphrase refuses one that no keyboard could repeat. Earlier releases accepted it, so it must still decrypt.
func checkNewPassphrase(secret client.Secret) error {
	if textfile.CheckUTF8([]byte(secret.Passphrase)) != nil || strings.ContainsRune(secret.Passphrase, 0) {
		return errors.New("the passphrase is not UTF-8 text; save its file with the encoding UTF-8")
	}
	return nil
}

func (*passphraseFlag) String() string { return "" }

func (*passphraseFlag) Type() string { return "file" }

func (f *passphraseFlag) Set(path string) error {
	contents, err := textfile.Read(path)
	f.secret.Passphrase = strings.TrimRight(string(contents), "\r\n")
	if err == nil && (f.secret.IsZero() || strings.ContainsAny(f.secret.Passphrase, "\r\n")) {
		return errors.New("expected a file of one line with the passphrase")
	}
	return err
}

// decrypt calls open with the flag's secret. If that needs a passphrase, it asks for one and keeps it.
func (f *passphraseFlag) decrypt(command *cobra.Command, subject string, open func(client.Secret) error) error {
	err := open(f.secret)
	f.isInUse = err == nil
	if !errors.Is(err, client.ErrSecretRequired) || !console.IsTerminal(command.ErrOrStderr()) {
		return err
	}
	prompt := "Passphrase of the " + subject + ": "
	for range maxPassphraseAttempts {
		f.secret.Passphrase, err = promptLine(command, prompt, true)
		if err != nil {
			return err
		}
		err = open(f.secret)
		if !errors.Is(err, client.ErrWrongSecret) && !errors.Is(err, client.ErrSecretRequired) {
			break
		}
		prompt = "Wrong passphrase. Try again: "
	}
	return err
}

// promptNewSecret asks twice. It returns the zero Secret for an empty line, but not after a mismatch.
func promptNewSecret(command *cobra.Command, subject, prompt string) (client.Secret, error) {
	command.PrintErrf("A passphrase protects the %s from whoever gets a copy of it.\nUse five or more random words. Nobody can recover it for you.\n", subject)
	for attempt := range maxPassphraseAttempts {
		passphrase, err := promptLine(command, prompt, true)
		if err != nil || passphrase == "" && attempt == 0 {
			return client.Secret{}, err
		}
		if passphrase == "" {
			continue
		}
		if repeated, err := promptLine(command, "Repeat it: ", true); err != nil || repeated == passphrase {
			return client.Secret{Passphrase: passphrase}, err
		}
		prompt = "The two differ. New passphrase: "
	}
	return client.Secret{}, errors.New("the passphrases differ")
}

// chooseSecret returns the secret of a new profile or export: the passphrase that the command has already,
// or else one that it offers a person to choose.
func (f *phoneFlags) chooseSecret(command *cobra.Command, subject string) (client.Secret, error) {
	switch {
	case f.skipEncryption:
		return client.Secret{}, nil
	case !f.passphrase.secret.IsZero() && f.passphrase.isInUse:
		return f.passphrase.secret, nil
	case !f.passphrase.secret.IsZero() || !isInteractive(command):
		return f.passphrase.secret, checkNewPassphrase(f.passphrase.secret)
	}
	secret, err := promptNewSecret(command, subject, "New passphrase (empty for no encryption): ")
	if err == nil && secret.IsZero() {
		command.PrintErrf("The %s is not encrypted.\n", subject)
	}
	return secret, err
}

// unlockProfile opens the profile, and asks for its passphrase if necessary.
func (f *phoneFlags) unlockProfile(command *cobra.Command) (profile *client.Profile, err error) {
	err = f.passphrase.decrypt(command, "profile", func(secret client.Secret) (err error) {
		profile, err = client.OpenProfileWith(client.ProfileOptions{Directory: f.directory, Secret: secret})
		return err
	})
	return profile, err
}

// unlockIfEncrypted is unlockProfile for a command that has another use for --passphrase-file.
func (f *phoneFlags) unlockIfEncrypted(command *cobra.Command) (*client.Profile, error) {
	profile, err := f.unlockProfile(command)
	if errors.Is(err, client.ErrNotEncrypted) {
		return client.OpenProfile(f.directory)
	}
	return profile, err
}
