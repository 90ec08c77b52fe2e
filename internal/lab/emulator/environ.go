package emulator

import "os"

// AccessKeyID and SecretAccessKey are the dummy credentials of Environ.
const (
	AccessKeyID     = "longshore-lab"
	SecretAccessKey = "longshore-lab-secret"
)

// Environ returns the variables, as NAME=value, that keep a process's AWS SDK to dummy credentials
// and away from the user's own settings and from the instance metadata address.
func Environ() []string {
	return []string{
		"AWS_ACCESS_KEY_ID=" + AccessKeyID,
		"AWS_SECRET_ACCESS_KEY=" + SecretAccessKey,
		"AWS_SESSION_TOKEN=",
		"AWS_REGION=us-east-1",
		"AWS_PROFILE=",
		"AWS_DEFAULT_PROFILE=",
		"AWS_CONFIG_FILE=" + os.DevNull,
		"AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
		"AWS_EC2_METADATA_DISABLED=true",
	}
}
