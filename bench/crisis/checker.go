package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

// checkRun waits for the other machines, copies their files into a directory for each, checks the histories, and prints the summary.
func checkRun(ctx context.Context, options *runOptions, machines []machine) error {
	checker := exec.CommandContext(ctx, options.binaryPath, "check", "--report", filepath.Join(options.outputDirectory, reportFile))
	var downloads errgroup.Group
	for _, m := range machines {
		names := []string{logFile, usageFile, metricsFile}
		switch m.Role {
		case roleChecker:
			continue
		case roleShard:
			names = append(names, historyFile)
			checker.Args = append(checker.Args, filepath.Join(options.outputDirectory, m.Address, historyFile))
		}
		downloads.Go(func() error {
			return downloadResults(ctx, m.Address, names, filepath.Join(options.outputDirectory, m.Address))
		})
	}
	if err := downloads.Wait(); err != nil {
		return err
	}
	log.Print("all results are copied, so the other machines are no longer needed")
	checker.Stdout, checker.Stderr = os.Stdout, os.Stderr
	return errors.Join(checker.Run(), printSummary(os.Stdout, options.networkDirectory, options.outputDirectory))
}

// downloadResults waits until the machine at address serves its results.
func downloadResults(ctx context.Context, address string, names []string, directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, name := range names {
		url := "http://" + net.JoinHostPort(address, resultPort) + "/" + name
		response, err := sendGetRequest(ctx, url)
		for ; err != nil; response, err = sendGetRequest(ctx, url) {
			time.Sleep(2 * time.Second)
		}
		if err := errors.Join(saveResponse(response, filepath.Join(directory, name)), response.Body.Close()); err != nil {
			return fmt.Errorf("%s: %w", url, err)
		}
	}
	return nil
}

func saveResponse(response *http.Response, path string) error {
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, response.Body)
	return errors.Join(err, file.Close())
}

func sendGetRequest(ctx context.Context, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return http.DefaultClient.Do(request)
}
