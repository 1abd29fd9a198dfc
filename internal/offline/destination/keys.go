package destination

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// keys gives the S3 keys that are in the environment, or else in the AWS files. The library's own reader
// of those files also runs the programs and calls the sign-on portals that they name.
type keys struct{}

// IsExpired always returns true, so the keys are read for each request, and a long transfer picks up renewed ones.
func (keys) IsExpired() bool { return true }

func (k keys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return k.Retrieve()
}

// Retrieve returns the keys. It returns empty keys, which suit a public bucket, only if the user has not tried to set
// any.
func (keys) Retrieve() (credentials.Value, error) {
	v, err := new(credentials.EnvAWS).Retrieve()
	if err != nil || v.AccessKeyID+v.SecretAccessKey != "" {
		return v, cmp.Or(err, checkPair(v, "the environment"))
	}
	name := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	profile, err := readProfile(name)
	if err != nil {
		return v, err
	}
	if profile == nil && name != "default" {
		return v, fmt.Errorf("AWS_PROFILE is %s, and the AWS files have no such profile", name)
	}
	v.AccessKeyID, v.SecretAccessKey, v.SessionToken = profile["aws_access_key_id"], profile["aws_secret_access_key"], profile["aws_session_token"]
	if v.AccessKeyID+v.SecretAccessKey != "" {
		v.SignerType = credentials.SignatureV4
		return v, checkPair(v, "the AWS profile "+name)
	}
	for setting := range profile {
		if strings.HasPrefix(setting, "credential_") || strings.HasPrefix(setting, "sso_") || setting == "role_arn" {
			return v, fmt.Errorf("the AWS profile %s gets its keys through %s, and Kestrel runs no program and asks no service for keys; "+
				"put them in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", name, setting)
		}
	}
	return v, nil
}

func checkPair(v credentials.Value, source string) error {
	if v.AccessKeyID == "" || v.SecretAccessKey == "" {
		return fmt.Errorf("%s has only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", source)
	}
	return nil
}

// readProfile returns a profile's settings, or nil if there is no such profile. The credentials file overrides the config file.
func readProfile(name string) (profile map[string]string, err error) {
	home, _ := os.UserHomeDir() // with none, there are no files there
	for _, file := range []struct{ variable, base, prefix string }{{"AWS_CONFIG_FILE", "config", "profile "}, {"AWS_SHARED_CREDENTIALS_FILE", "credentials", ""}} {
		path := cmp.Or(os.Getenv(file.variable), filepath.Join("/", home, ".aws", file.base))
		text, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		parsed, err := ini.LoadSources(ini.LoadOptions{InsensitiveKeys: true, AllowNestedValues: true, SpaceBeforeInlineComment: true}, text)
		if err != nil { // the library's error quotes the line, which may hold a key
			return nil, fmt.Errorf("%s is not made of [profile] headings and key = value lines", path)
		}
		for _, section := range parsed.Sections() {
			if strings.TrimPrefix(section.Name(), file.prefix) != name {
				continue
			}
			if profile == nil {
				profile = map[string]string{}
			}
			maps.Copy(profile, section.KeysHash())
		}
	}
	return profile, nil
}
