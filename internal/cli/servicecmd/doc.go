// Package servicecmd implements the commands that run until they are stopped: validator, relayer, gateway, explorer and
// custody. Each command turns its flags into the configuration of the package of the same name, and runs that.
package servicecmd
