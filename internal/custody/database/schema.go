package database

import (
	"context"
	"fmt"
)

// Schema is the tables of one package. Its version is the number of its migrations.
type Schema struct {
	// Name is the key of the version in the table schema_versions.
	Name string
	// Migrations[n] has the statements that lead from version n to n+1. A released migration must never change.
	Migrations [][]string
}

// Clustered may end a CREATE TABLE. SQLite then stores the rows in the index of the primary key, which spares each lookup a second
// search. To PostgreSQL it is a comment.
const Clustered = " /* clustered */"

// PostgresOnly may end a statement of a migration. SQLite skips that statement.
const PostgresOnly = " /* postgres only */"

const createVersionTable = `CREATE TABLE IF NOT EXISTS schema_versions (name TEXT, version BIGINT, PRIMARY KEY (name, version))`

// Migrate brings the database to the version of each of schemas, and refuses a newer one. Several processes may call it at once.
func (db *DB) Migrate(ctx context.Context, schemas ...Schema) error {
	if err := db.checkEncoding(ctx); err != nil {
		return err
	}
	if err := db.Write(ctx, db.newSchemaBatch(createVersionTable)); err != nil {
		return err
	}
	for _, schema := range schemas {
		if err := db.migrateSchema(ctx, schema); err != nil {
			return fmt.Errorf("migrate schema %s: %w", schema.Name, err)
		}
	}
	return nil
}

// checkEncoding refuses a PostgreSQL database that cannot store every Unicode character, because one customer's memo would
// then stop the scan of all deposits. SQL_ASCII stores the bytes unchanged.
func (db *DB) checkEncoding(ctx context.Context) error {
	if _, isPostgres := db.driver.(*postgresDriver); !isPostgres {
		return nil
	}
	var encoding string
	if err := db.Query(ctx, ScanInto(&encoding), `SELECT current_setting('server_encoding')`); err != nil {
		return err
	}
	if encoding != "UTF8" && encoding != "SQL_ASCII" {
		return fmt.Errorf("the database has encoding %s, expected UTF8; create it with ENCODING 'UTF8' TEMPLATE template0", encoding)
	}
	return nil
}

func (db *DB) newSchemaBatch(queries ...string) *Batch {
	batch := new(Batch)
	if lock := db.driver.getSchemaLock(); lock != "" {
		batch.Exec(lock)
	}
	for _, query := range queries {
		batch.Exec(query)
	}
	return batch
}

func (db *DB) migrateSchema(ctx context.Context, schema Schema) error {
	var writeErr error
	for previousVersion := -1; ; {
		var version int
		err := db.Query(ctx, ScanInto(&version), `SELECT COALESCE(MAX(version), 0) FROM schema_versions WHERE name = $1`, schema.Name)
		switch {
		case err != nil:
			return err
		case version > len(schema.Migrations):
			return fmt.Errorf("the database has version %d, expected at most %d; use the release that wrote it", version, len(schema.Migrations))
		case version == len(schema.Migrations):
			return nil
		case version == previousVersion:
			return writeErr
		}
		// If another process has applied this migration meanwhile, the batch fails and the next read finds the new version.
		batch := db.newSchemaBatch(schema.Migrations[version]...)
		batch.Exec(`INSERT INTO schema_versions VALUES ($1, $2)`, schema.Name, version+1)
		previousVersion, writeErr = version, db.Write(ctx, batch)
	}
}
