// Checkreplies makes every reader's call to a control node, and checks each reply or refusal against its published schema.
//
// It is a program of its own because the validator compiles its metaschemas as a process starts. In the test binary,
// every node, judging process and command of every system test would pay for that.
//
// Usage:
//
//	checkreplies OPENAPI.json CREDENTIALS HOST:PORT
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"slices"
	"strings"

	"github.com/getkin/kin-openapi/openapi3"

	"valmont.example/kestrel/internal/transport/credentials"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: checkreplies OPENAPI.json CREDENTIALS HOST:PORT")
	}
	if err := check(os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
}

func check(descriptionFile, credentialsDir, address string) error {
	description, err := openapi3.NewLoader().LoadFromFile(descriptionFile)
	reader, err2 := credentials.Load(credentialsDir, credentials.Reader)
	if err := errors.Join(err, err2); err != nil {
		return err
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: reader.ClientTLS()}}
	var answered []string
	var faults []error
	for path, item := range description.Paths.Map() {
		if !slices.Contains(item.Post.Tags, "readers") {
			continue
		}
		response, err := client.Post("https://"+address+path, "application/json", strings.NewReader("{}"))
		if err != nil {
			return err
		}
		var reply any
		err = errors.Join(json.NewDecoder(response.Body).Decode(&reply), response.Body.Close())
		described := item.Post.Responses.Default()
		if response.StatusCode == http.StatusOK {
			described, answered = item.Post.Responses.Status(http.StatusOK), append(answered, path)
		}
		if err := errors.Join(err, described.Value.Content["application/json"].Schema.Value.VisitJSON(reply)); err != nil {
			faults = append(faults, fmt.Errorf("%s: %.2000v", path, err))
		}
	}
	if len(answered) < 8 {
		faults = append(faults, fmt.Errorf("only %v were answered", answered))
	}
	return errors.Join(faults...)
}
