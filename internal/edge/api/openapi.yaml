openapi: 3.0.3
info:
  title: Shapeshift
  version: "1"
  description: >
    Any node answers, and translates to the version that the caller names. Reads are linearizable
    for each space. Every error is an RFC 9457 problem document, and every request is safe to send
    again. Devices use the WebSocket at /v1/sync instead, which spec/protocol.md defines.
    People use the web console at /console/, whose files need no token and hold no data.
  license: { name: Apache-2.0 }
security: [{ token: [] }]

paths:
  /v1/spaces/{space}/edits:
    post:
      operationId: submitEdits
      summary: Get a verdict on each of a writer's edits, in order
      description: >
        Whatever is wrong inside an edit's ops is that edit's verdict, and does not hold up the
        next. An edit that is sent again gets its first verdict. A gap in the numbers, or a used
        number with other content, gets 409 with the next number. A retired caller gets 426.
      parameters: [$ref: "#/components/parameters/space"]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Edits" } } }
      responses:
        "200":
          description: The verdicts, which are durable.
          content:
            application/json:
              schema:
                type: object
                required: [verdicts]
                properties:
                  verdicts: { type: array, items: { $ref: "#/components/schemas/Verdict" } }
        default: &problem { $ref: "#/components/responses/Problem" }

  /v1/spaces/{space}/records/{collection}:
    get:
      operationId: listRecords
      summary: Read a page of a collection, in order of id
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/fingerprint"
        - $ref: "#/components/parameters/retired"
        - $ref: "#/components/parameters/deleted"
        - name: search
          in: query
          description: Only the records that have this text, in any case, in their id or a value. A page can then be empty.
          schema: { type: string }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: The page.
          headers: &moment
            Shapeshift-Cursor: { $ref: "#/components/headers/Cursor" }
            Shapeshift-Revision: { $ref: "#/components/headers/Revision" }
          content:
            application/json:
              schema:
                type: object
                required: [records, next]
                properties:
                  records: { type: array, items: { $ref: "#/components/schemas/Record" } }
                  next: { $ref: "#/components/schemas/Next" }
                  untranslated:
                    description: By id, the fields on which a lens failed.
                    type: object
                    additionalProperties: { $ref: "#/components/schemas/Untranslated" }
        default: *problem

  /v1/spaces/{space}/records/{collection}/{id}:
    get:
      operationId: getRecord
      summary: Read one record, with its lists
      description: A record that is missing, deleted, or hidden with its parent gets 404. So does one outside the scope of a token that holds a part of the space.
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/fingerprint"
        - $ref: "#/components/parameters/retired"
        - $ref: "#/components/parameters/deleted"
      responses:
        "200":
          description: The record.
          headers:
            <<: *moment
            Shapeshift-Untranslated:
              description: Up to 16 fields on which a lens failed. The history has what was written.
              schema: { type: string }
          content: { application/json: { schema: { $ref: "#/components/schemas/Record" } } }
        default: *problem

  /v1/spaces/{space}/records/{collection}/{id}/history:
    get:
      operationId: getHistory
      summary: Read what happened to a record and to the items now in its lists, oldest first
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/fingerprint"
        - $ref: "#/components/parameters/retired"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
        - { name: children, in: query, description: Adds what happened to the record's children in other collections., schema: { type: boolean } }
        - { name: departed, in: query, description: "If the record has left the space, answers with what happened to it here, and not with 404.", schema: { type: boolean } }
      responses:
        "200":
          description: A page of the history.
          headers: *moment
          content: { application/json: { schema: { $ref: "#/components/schemas/History" } } }
        default: *problem

  /v1/spaces/{space}/records/{collection}/{id}/move:
    post:
      operationId: moveRecord
      summary: Move a record to another space, with its children
      description: >
        The token must allow writing to both spaces. To ask again is safe: a record that has already gone
        to that space gets the same answer.
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/fingerprint"
        - name: key
          in: query
          description: >
            Any text that is new for each move, and the same when the request is repeated. A repeat then
            moves nothing, even if the record has meanwhile come back.
          schema: { type: string }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [to]
              properties:
                to: { type: string, example: "north:crew-9" }
                cutOff:
                  type: boolean
                  description: >
                    Reject as forbidden, and keep, the later edits of those who may write to the old space and not to the
                    record's. It also works on a record that has already gone there.
      responses:
        "200":
          description: The record has left the one space, and is in the other.
          content:
            application/json:
              schema:
                type: object
                required: [from, to, left, arrived]
                properties:
                  from: { type: string }
                  to: { type: string }
                  left: { $ref: "#/components/schemas/Cursor" }
                  arrived: { $ref: "#/components/schemas/Cursor" }
                  cutOff: { type: boolean }
        default: *problem

  /v1/spaces/{space}/known/{collection}:
    post:
      operationId: knownIds
      summary: Tell which ids are taken, even by a record that is deleted, hidden or erased, or has moved away
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/fingerprint"
      requestBody:
        required: true
        content: &ids
          application/json:
            schema:
              type: object
              required: [ids]
              properties:
                ids: { type: array, maxItems: 1000, items: { type: string } }
                marks:
                  type: array
                  description: Each asks for the ids of 32 characters that begin with it, of records that have moved or been erased. They count as ids for the limit.
                  items: { type: string, pattern: "^[0-9a-f]{16}$" }
      responses:
        "200": { description: Those of the ids that are taken., content: *ids }
        default: *problem

  /v1/spaces/{space}/imported/{collection}:
    post:
      operationId: importedRecords
      summary: Read some records as the writes of imports alone would leave them
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/fingerprint"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              properties:
                ids: { type: array, maxItems: 1000, items: { type: string } }
                own: { type: boolean, description: "Go by the imports of the token's subject. With no ids, list the items that somebody has given to another parent." }
                marks: { type: array, maxItems: 1000, items: { type: string }, description: "With no ids, list the stored records whose ids have 32 hexadecimal digits, and begin with one of these." }
      responses:
        "200":
          description: The records, by id. One may be left out if nobody else has written to it, or the space lacks it.
          content:
            application/json:
              schema:
                type: object
                required: [records]
                properties:
                  records:
                    type: object
                    additionalProperties:
                      type: object
                      required: [values]
                      properties:
                        values: { type: object, nullable: true, description: Null if no import has written to the record. }
                        displaced: { type: boolean, description: Somebody else has deleted the record or given it another parent. }
                        parent: { type: string, description: The record to which imports last gave an item that is displaced. }
                  unsaid:
                    description: With `own`, what the subject's rows have not said of those records and of their items.
                    type: array
                    items:
                      type: object
                      required: [collection, id]
                      properties:
                        collection: { type: string }
                        id: { type: string }
                        paths: { type: array, items: { type: string }, description: The fields whose values come from defaults or formulas. }
                        sure: { type: boolean, description: No row has had a value for those fields. }
                        covered: { type: array, items: { type: string }, description: "The fields that look as they do in the record, but differ from it in another version." }
                        borrowed: { type: boolean, description: All the values are from the imports of other subjects. }
                  formerSpaces: { type: object, additionalProperties: { type: array, items: { type: string } }, description: "With `own`, the other spaces that each record has been in, by its id." }
                  gone: { type: integer, description: "With no ids, how many records with ids of 32 hexadecimal digits have moved away or been erased." }
                  marked: { type: array, items: { type: string }, description: "The ids that `marks` asks for, if `allMarked` is set." }
                  allMarked: { type: boolean, description: "An import of release 0.5 or later has made every record with such an id, at this version." }
        default: *problem

  /v1/spaces/{space}/records/{collection}/{id}/erase:
    post:
      operationId: eraseRecord
      summary: Erase a record for good, with its children, its history and its files
      description: >
        It needs an admin's token. The record may be deleted, or may have moved: it is erased in every space
        that it has been in. To ask again is safe.
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/fingerprint"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                reserve: { type: boolean, description: Erase the id even if the space has no trace of it. }
                home: { type: string, description: From the list of erasures. The erasure then spares any other record that has the id in the space. }
                succeeds: { type: string, description: From the list of erasures. The record that had the id before is then spared. }
                now: { type: boolean, description: Erase although some devices may not have synced since a restore. }
                childless: { type: boolean, description: Refuse if the record has a child that would go with it. }
                spared: { type: array, items: { type: string }, description: From the list of erasures. With childless these items count as children. }
                epoch: { type: integer, description: From the list of erasures. A lost child that had left the record in that history is then spared. }
                inferred: { type: boolean, description: From the list of erasures. Edits to the record that return after a restore are then rejected. }
      responses:
        "200":
          description: The record is erased. These are the spaces in which this request found something to erase.
          content:
            application/json:
              schema:
                type: object
                required: [spaces]
                properties:
                  spaces: { type: array, items: { type: string } }
                  formerStores: &formerStores { type: array, items: { type: string }, description: File stores that the node used before. Erased files stay in them. }
        default: *problem

  /v1/spaces/{space}/changes:
    get:
      operationId: streamChanges
      summary: Follow a space's applied edits, translated
      description: >
        One change to a line, or to an event if Accept has text/event-stream. The stream may end at
        any time; resume it after the last cursor received. A cursor whose own edit has been trimmed
        gets 410.
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/fingerprint"
        - $ref: "#/components/parameters/retired"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/cursor"
        - { name: Last-Event-ID, in: header, description: Replaces `after`., schema: { type: string } }
        - name: follow
          in: query
          description: If false, end at the head of the log instead of waiting for more.
          schema: { type: boolean, default: true }
        - name: limit
          in: query
          description: End after this many changes.
          schema: { type: integer, minimum: 1 }
      responses:
        "200":
          description: The changes.
          headers: *moment
          content:
            application/x-ndjson: { schema: { $ref: "#/components/schemas/Change" } }
            text/event-stream: { schema: { type: string } }
        default: *problem

  /v1/spaces/{space}/conflicts:
    get:
      operationId: listConflicts
      summary: Read the writes and deletes that overrode work which their author had not seen
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/fingerprint"
        - $ref: "#/components/parameters/retired"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
        - name: writer
          in: query
          description: Also list the conflicts that this writer has lost, and that somebody else has settled or whose records have left the space.
          schema: { type: string }
      responses:
        "200":
          description: A page, in the log order of the writes that won.
          headers: *moment
          content:
            application/json:
              schema:
                type: object
                required: [conflicts, next]
                properties:
                  conflicts: { type: array, items: { $ref: "#/components/schemas/Conflict" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: *problem

  /v1/spaces/{space}/rejections:
    get:
      operationId: listRejections
      summary: Read a space's rejected edits, each with its ops, subject and reason
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page, in the order of the log. Those that took no place in the log come first.
          headers: *moment
          content:
            application/json:
              schema:
                type: object
                required: [rejections, next]
                properties:
                  rejections: { type: array, items: { $ref: "#/components/schemas/Rejection" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: *problem

  /v1/spaces/{space}/log:
    get:
      operationId: getLog
      summary: Read a space's edits as they were written
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
        - { name: frames, in: query, description: Adds each entry as a device is sent it., schema: { type: boolean } }
        - { name: bases, in: query, description: Adds the base of each op., schema: { type: boolean } }
      responses:
        "200":
          description: A page. Where the log is trimmed, it starts after `floor`.
          headers: *moment
          content:
            application/json:
              schema:
                type: object
                required: [edits, next, head, floor]
                properties:
                  edits: { type: array, items: { $ref: "#/components/schemas/Logged" } }
                  next: { $ref: "#/components/schemas/Next" }
                  head: { type: integer, description: The last position. }
                  floor: { type: integer, description: The log is trimmed through this position. }
        default: *problem

  /v1/spaces/{space}/files/{hash}:
    get:
      operationId: getFile
      summary: Read a file, or a range of it
      parameters:
        - $ref: "#/components/parameters/space"
        - &hash { name: hash, in: path, required: true, description: The file's SHA-256., schema: { type: string, pattern: "^[0-9a-f]{64}$" } }
      responses: &bytes
        "200": { description: The file., content: { application/octet-stream: {} } }
        "206": { description: The range that was asked for., content: { application/octet-stream: {} } }
        default: *problem

  /v1/spaces/{space}/files/{hash}/upload:
    post:
      operationId: uploadFile
      summary: Send some or all of a file; with no body, ask how far its upload has got
      parameters:
        - $ref: "#/components/parameters/space"
        - *hash
        - { name: size, in: query, description: Of the whole file. The default is that of the body., schema: { type: integer, minimum: 0 } }
        - { name: offset, in: query, description: Where the body starts in the file., schema: { type: integer, minimum: 0 } }
        - { name: type, in: query, description: The media type to put in the reference., schema: { type: string } }
      requestBody: { content: { application/octet-stream: {} } }
      responses:
        "200":
          description: The bytes are saved, and any node can take the rest.
          content:
            application/json:
              schema:
                type: object
                required: [ref, received, stored]
                properties:
                  ref: { type: string, description: What to write in a field of type file. }
                  received: { type: integer, description: The offset from which to go on. }
                  stored: { type: boolean, description: "The whole file has been checked, and is durable." }
        default: *problem

  /v1/catalog:
    get:
      operationId: getCatalog
      summary: List the versions, and the entries that made them
      responses:
        "200":
          description: The catalog.
          content: { application/json: { schema: { $ref: "#/components/schemas/Catalog" } } }
        default: *problem

  /v1/spaces/{space}/untranslated:
    get:
      operationId: listUntranslated
      summary: Find the records in which a lens fails; a page may be empty and have a next
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/fingerprint"
        - $ref: "#/components/parameters/retired"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page.
          content: { application/json: { schema: { $ref: "#/components/schemas/UntranslatedRecords" } } }
        default: *problem

  /v1/admin/catalog/check:
    post:
      operationId: check
      summary: Try files on generated values and on real records, and change nothing
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [files]
              properties:
                files: &files
                  { type: array, minItems: 1, items: { $ref: "#/components/schemas/File" } }
                amend: { type: boolean, description: The one file is an amendment. }
                all: { type: boolean, description: "A page of every record, instead of a sample." }
                after: { type: string, description: The `next` of the page before. }
      responses:
        "200":
          description: What was found. Over pages, add up `records` and each `real`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Checked" } } }
        default: *problem

  /v1/admin/catalog/publish:
    post:
      operationId: publish
      summary: Publish those of the files that are not published yet
      parameters: [$ref: "#/components/parameters/command", $ref: "#/components/parameters/givenUp"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [files]
              properties:
                files: *files
                allowLoss: &allowLoss
                  { type: boolean, description: Accept a lens that the check takes for a mistake. }
      responses: &evolved
        "200":
          description: Every shard has the change.
          content: { application/json: { schema: { $ref: "#/components/schemas/Evolved" } } }
        default: *problem

  /v1/admin/catalog/amend:
    post:
      operationId: amend
      summary: Replace a published version's lens functions
      parameters: [$ref: "#/components/parameters/command", $ref: "#/components/parameters/givenUp"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [file]
              properties:
                file: { $ref: "#/components/schemas/File" }
                allowLoss: *allowLoss
                force: &force
                  description: Amend although what people wrote to some entities may not be repaired. Without it, that is refused with 422.
                  type: boolean
      responses: *evolved

  /v1/admin/catalog/rollback:
    post:
      operationId: rollback
      summary: Withdraw a version and its descendants, and perhaps amend it
      parameters: [$ref: "#/components/parameters/command", $ref: "#/components/parameters/givenUp"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version]
              properties:
                version: &version { $ref: "#/components/schemas/Version" }
                amend: { $ref: "#/components/schemas/File" }
                allowLoss: *allowLoss
                force: *force
      responses: *evolved

  /v1/admin/catalog/retire:
    post:
      operationId: retire
      summary: Refuse apps at a version
      parameters: [$ref: "#/components/parameters/command", $ref: "#/components/parameters/givenUp"]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [version], properties: { version: *version } }
      responses: *evolved

  /v1/admin/catalog/erase:
    post:
      operationId: eraseField
      summary: Erase the values of a removed field, in every space
      description: It is refused while a rule, or a version that is not retired, depends on the field.
      parameters: [$ref: "#/components/parameters/command", $ref: "#/components/parameters/givenUp"]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version, field]
              properties:
                version: *version
                field: { type: string, example: customers.birthday }
                again: { type: boolean, description: It repeats an erasure from the list. It then spares the files that are held. It must be given while any are. }
      responses: *evolved

  /v1/admin/erasures:
    get:
      operationId: listErasures
      summary: List the erased fields and records
      parameters:
        - { name: after, in: query, description: The `next` of the page before., schema: { type: string } }
        - { name: files, in: query, description: Also list the files that erasures have taken or kept., schema: { type: boolean } }
      responses:
        "200":
          description: A page of erasures. Each has a field; or a space, a collection and an id; or a space and a file.
          content:
            application/json:
              schema:
                type: object
                required: [erasures, next]
                properties:
                  next: { $ref: "#/components/schemas/Next" }
                  erasures:
                    type: array
                    items:
                      type: object
                      required: [version, time]
                      properties:
                        version: { type: integer, description: It is 0 for a file. }
                        field: { type: string }
                        space: { type: string }
                        collection: { type: string }
                        id: { type: string }
                        subject: { type: string }
                        time: { type: string, format: date-time }
                        home: { type: string, description: The space to which the record's create was sent. }
                        spared: { type: array, items: { type: string }, description: Hashes of the ids of the items that the record had given away. }
                        succeeds: { type: string, description: The home of a record that had the id until release 0.1 moved it. }
                        epoch: { type: integer, description: Names the history in which the record was first erased. }
                        inferred: { type: boolean, description: The record was missing and had last been seen below an erased parent. }
                        file: { type: string, description: The hash of a file that an erasure took from the space. }
                        kept: { type: boolean, description: It kept the file instead since something else named it. }
        default: *problem

  /v1/admin/erasures/file:
    post:
      operationId: repeatForFile
      summary: Take one step by which `erase again` repeats a listed erasure for a file
      description: No erasure takes a file between `hold` and `release`. `erase` takes it only if nothing names it.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [space, file, step]
              properties: { space: { type: string }, file: { type: string }, step: { type: string, enum: [hold, release, erase] } }
      responses:
        "200":
          description: The step has been taken.
          content: { application/json: { schema: { type: object } } }
        default: *problem

  /v1/admin/rules:
    get:
      operationId: getRules
      summary: List the rules, those that no longer fit, and the edits that are held
      responses:
        "200":
          description: The rules.
          content: { application/json: { schema: { $ref: "#/components/schemas/Rules" } } }
        default: *problem

  /v1/admin/rules/try:
    post:
      operationId: tryRules
      summary: Say what a rules file would have made of recent edits
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [file]
              properties:
                file: { $ref: "#/components/schemas/File" }
                space: { type: string, description: Take edits from this space alone. }
                claims: { type: object, additionalProperties: { $ref: "#/components/schemas/Fields" }, description: The claims of each subject. }
                admins: { type: array, items: { type: string }, description: The subjects that write with an admin's token. }
      responses:
        "200":
          description: What the rules would have stopped.
          content: { application/json: { schema: { $ref: "#/components/schemas/Trial" } } }
        default: *problem

  /v1/admin/rules/publish:
    post:
      operationId: publishRules
      summary: Replace the rules
      parameters: [$ref: "#/components/parameters/command", $ref: "#/components/parameters/givenUp"]
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [file], properties: { file: { $ref: "#/components/schemas/File" } } }
      responses: *evolved

  /v1/admin/catalog/impact:
    get:
      operationId: getImpact
      summary: Count what amending or rolling back a version touches
      parameters:
        - $ref: "#/components/parameters/version"
      responses:
        "200":
          description: The figures.
          content: { application/json: { schema: { $ref: "#/components/schemas/Impact" } } }
        default: *problem

  /v1/admin/catalog/unrepaired:
    get:
      operationId: listUnrepaired
      summary: List the records that an amendment of a version cannot repair
      parameters:
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/after"
      responses:
        "200":
          description: A page.
          content: { application/json: { schema: { $ref: "#/components/schemas/UnrepairedRecords" } } }
        default: *problem

  /v1/admin/catalog/review:
    get:
      operationId: review
      summary: List the edits that a version's wrong lenses may have misled
      parameters:
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/after"
      responses:
        "200":
          description: A page.
          content: { application/json: { schema: { $ref: "#/components/schemas/Review" } } }
        default: *problem

  /v1/admin/catalog/devices:
    get:
      operationId: listDevices
      summary: List the devices that were last seen on a version
      parameters:
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page.
          content: { application/json: { schema: { $ref: "#/components/schemas/Devices" } } }
        default: *problem

  /v1/admin/devices:
    get:
      operationId: countDevices
      summary: Count the devices on each version
      responses:
        "200":
          description: The figures.
          content: { application/json: { schema: { $ref: "#/components/schemas/Census" } } }
        default: *problem

  /v1/admin/devices/of:
    get:
      operationId: listDevicesOfSubject
      summary: Show how each device of a subject stands
      parameters:
        - { name: subject, in: query, required: true, allowEmptyValue: true, schema: { type: string } }
      responses:
        "200":
          description: The devices, the last to be heard of first.
          content:
            application/json:
              schema:
                type: object
                required: [devices, complete]
                properties:
                  devices: { type: array, items: { $ref: "#/components/schemas/Device" } }
                  complete: { type: boolean, description: False if some shard did not answer in time. }
        default: *problem

  /v1/admin/devices/forget:
    post:
      operationId: forgetDevices
      summary: Delete what the cluster knows of a subject's devices
      requestBody:
        content:
          application/json:
            schema: { type: object, required: [subject], properties: { subject: { type: string } } }
      responses:
        "200":
          description: How many devices were forgotten.
          content:
            application/json:
              schema: { type: object, required: [devices], properties: { devices: { type: integer } } }
        default: *problem

  /v1/admin/live:
    get:
      operationId: getLive
      summary: Measure every node for one second
      responses:
        "200":
          description: The figures.
          content: { application/json: { schema: { $ref: "#/components/schemas/Live" } } }
        default: *problem

  /v1/admin/spaces:
    get:
      operationId: listSpaces
      summary: List the spaces, by shard and then by name
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema:
                type: object
                required: [spaces, next]
                properties:
                  spaces: { type: array, items: { $ref: "#/components/schemas/Space" } }
                  next: { $ref: "#/components/schemas/Next" }
        default: *problem

  /v1/admin/spaces/{space}/quarantine:
    post:
      operationId: quarantineSpace
      summary: Stop all work on one space, or release it
      parameters:
        - $ref: "#/components/parameters/space"
        - name: Shapeshift-Command
          in: header
          description: A random key that is the same in each try of one command. A try with the key and the body of one of the space's last 16 commands changes nothing.
          schema: { type: string }
      requestBody:
        content: &quarantine
          application/json:
            schema:
              type: object
              properties: { quarantined: { type: boolean, default: true } }
      responses:
        "200":
          description: The shard has logged it.
          content: *quarantine
        default: *problem

  /v1/admin/spaces/{space}/why/{collection}/{id}:
    post:
      operationId: explainScope
      summary: Say why a token has or lacks a record
      parameters:
        - $ref: "#/components/parameters/space"
        - $ref: "#/components/parameters/collection"
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/version"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [claims]
              properties:
                claims: { type: object, description: "Those of the token. If they list no spaces, it is taken to hold a part of this one." }
      responses:
        "200":
          description: The explanation.
          content:
            application/json:
              schema:
                type: object
                required: [holds, mayLookUp, reasons, hidden]
                properties:
                  holds: { type: boolean, description: The user's devices hold it once they have synced. }
                  mayLookUp: { type: boolean }
                  reasons: { type: array, items: { type: string } }
                  hidden: { type: array, items: { type: string }, description: The record's fields that the user does not see. }
        default: *problem

  /v1/admin/spaces/{space}/revert-plan:
    post:
      operationId: planRevert
      summary: Read a page of the edits that would undo a subject's work, and change nothing
      parameters:
        - $ref: "#/components/parameters/space"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [since]
              properties:
                subject: { type: string }
                writer: { type: string, description: Only this device or HTTP writer of the subject. }
                since: { type: string, format: date-time }
                until: { type: string, format: date-time }
                dryRun: { type: boolean, description: Leaves out the hidden ids of items. }
                after: { type: string, description: The `next` of the page before. }
                leftAfter: { type: integer, description: Also list the records that have left the space after this position. }
                only: { type: array, maxItems: 64, items: { type: string }, description: Plan just the records with these keys. }
      responses:
        "200":
          description: A page, which may be empty and still have a `next`.
          content:
            application/json:
              schema:
                type: object
                required: [records, version, read, next]
                properties:
                  version: { type: integer, description: The version to call as. Each edit has its own. }
                  read: { type: integer, description: How many records the page covers. }
                  unplanned: { type: array, items: { type: string }, description: Those of `only` that did not fit. }
                  departed:
                    type: array
                    description: The records that `leftAfter` asks for, or those of `only` that have left.
                    items:
                      type: object
                      required: [key, to, position]
                      properties:
                        key: { type: string }
                        to: { type: string }
                        position: { type: integer }
                  next: { type: string, nullable: true }
                  records:
                    type: array
                    items:
                      type: object
                      required: [collection, id]
                      properties:
                        collection: { type: string }
                        id: { type: string }
                        edits: { type: array, items: { type: object }, description: Edits that lack only their numbers. }
                        waits: { type: boolean, description: A record above this one must be restored first. }
                        left:
                          type: array
                          items:
                            type: object
                            required: [why]
                            properties: { field: { type: string }, why: { type: string }, was: {}, detail: { type: string } }
        default: *problem

  /v1/admin/spaces/{space}/rejections/{position}/apply:
    post:
      operationId: reapplyEdit
      summary: Apply a rejected edit again, as a new edit of the admin's
      parameters:
        - $ref: "#/components/parameters/space"
        - { name: position, in: path, required: true, schema: { type: integer } }
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                restore: { type: boolean, description: First bring back the deleted records that it writes to. }
      responses:
        "200":
          description: It has been applied, now or earlier, and only once.
          content:
            application/json:
              schema:
                type: object
                required: [position]
                properties: { position: { type: integer } }
        default: *problem

  /v1/admin/tokens/revoke:
    post:
      operationId: revokeTokens
      summary: Take back every token that has been issued to a subject so far
      parameters: [$ref: "#/components/parameters/command", $ref: "#/components/parameters/givenUp"]
      requestBody:
        content: &revocation
          application/json:
            schema:
              type: object
              required: [subject]
              properties:
                subject: { type: string }
                issuedThrough: { type: string, format: date-time, description: Set in the answer. }
      responses:
        "200":
          description: The cluster has logged it, and every node enforces it within 5 s.
          content: *revocation
        default: *problem

  /v1/changes:
    post:
      operationId: followEdits
      summary: Stream every applied edit of many spaces at one version, in order within each space
      description: >
        The stream may break at any time; resume it with the last cursor of each space. A space with no cursor is sent from its start.
        The answer is 403 unless the token may read all that `spaces` can match, and each of those spaces that has a cursor.
      parameters:
        - $ref: "#/components/parameters/end"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version]
              properties:
                version: *version
                fingerprint: { type: string }
                spaces: { description: "Patterns, in which * stands for any text. The default is all that the token may read.", type: array, maxItems: 100, items: { type: string } }
                cursors: { description: By space., type: object, additionalProperties: { $ref: "#/components/schemas/Cursor" } }
                once: { description: End when all that was acknowledged before the request has been sent., type: boolean }
                heads: { description: "Send only a cursor for the end of each space's log, and then end. It takes no `cursors`.", type: boolean }
      responses:
        "200":
          description: One event on each line.
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [type]
                properties:
                  type:
                    description: >
                      `edit` is an applied edit. `gap` says that the space does not go on from its last cursor, because its log was trimmed
                      or the cluster was restored. `cursor` only moves the cursor. `problem` says that the space waits, and will be tried again.
                      `progress` says that every edit which was acknowledged before its `timestamp`, if it has one, is in the lines above.
                    type: string
                    enum: [edit, gap, cursor, problem, progress]
                  id: { description: The idempotency key of an edit or a gap., type: string }
                  timestamp: { type: string, format: date-time }
                  space: { type: string }
                  cursor: { $ref: "#/components/schemas/Cursor" }
                  data:
                    anyOf:
                      - $ref: "#/components/schemas/Change"
                      - $ref: "#/components/schemas/Problem"
        default: *problem

  /v1/admin/feed:
    post:
      operationId: followFeed
      summary: Stream the records of many spaces at one version, and then each record that changes
      description: >
        Apply each line and store its cursor together. The stream may break at any time; resume it with the
        last cursor of each space. The feed repairs the copy by itself after an amendment, a restore or a trimmed log.
      parameters:
        - $ref: "#/components/parameters/end"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version]
              properties:
                version: *version
                fingerprint: { type: string }
                spaces:
                  description: Patterns, in which * stands for any text. The default is every space.
                  type: array
                  items: { type: string }
                cursors: { description: By space., type: object, additionalProperties: { type: string } }
                once: { description: End when all that was acknowledged before the request has been sent., type: boolean }
      responses:
        "200":
          description: Each line has a space with a cursor and changes, or a space with a problem, or progress.
          content:
            application/x-ndjson:
              schema:
                type: object
                properties:
                  space: { type: string }
                  cursor: { type: string }
                  lastErasure: { type: string, format: date-time, description: Comes with changes if anything has been erased in the space. }
                  changes:
                    description: To be applied in order.
                    type: array
                    items:
                      type: object
                      required: [collection]
                      properties:
                        collection: { type: string }
                        range:
                          description: >
                            Remove every other record whose id is after `after` and not after `through`, in the
                            order of their bytes. A `through` of null means the end.
                          type: object
                          required: [after, through]
                          properties: { after: { type: string }, through: { type: string, nullable: true } }
                        records: { type: array, items: { $ref: "#/components/schemas/Record" } }
                        removed: { type: array, items: { type: string } }
                  problem: { description: Why the space is left as it is for now., type: object }
                  progress:
                    type: object
                    required: [copied, toCopy]
                    properties:
                      asOf:
                        description: Every edit that was acknowledged before this time is in the lines above.
                        type: string
                        format: date-time
                      copied: { type: integer }
                      toCopy: { type: integer }
        default: *problem

  /v1/admin/export:
    get:
      operationId: export
      summary: Stream the records of one space or of all, at any version, even a retired one
      description: An export that fails part of the way breaks its connection.
      parameters:
        - $ref: "#/components/parameters/version"
        - { name: space, in: query, description: The default is every space., schema: { type: string } }
        - $ref: "#/components/parameters/end"
        - name: Shapeshift-Pulse
          in: header
          description: Asks for a space between lines every 2 s, which shows that the node is alive. The same header then says that it will be sent.
          schema: { type: string, enum: [space] }
        - name: Shapeshift-Problem
          in: header
          description: Asks that an export which breaks off first send a line whose only member is `problem`, which says why.
          schema: { type: string, enum: [line] }
      responses:
        "200":
          description: One record to a line.
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [space, collection, version, record]
                properties:
                  space: { type: string }
                  collection: { type: string }
                  version: *version
                  record: { $ref: "#/components/schemas/Record" }
                  untranslated: { $ref: "#/components/schemas/Untranslated" }
        default: *problem

  /v1/admin/backup:
    get:
      operationId: getBackupInfo
      summary: What a backup needs besides the shards; read it again after them
      parameters:
        - { name: format, in: query, description: The newest backup format that the caller reads. The default is 18., schema: { type: integer } }
      responses:
        "200":
          description: The cluster's epoch, its number of shards, its catalog and its revocations.
          content:
            application/json:
              schema:
                type: object
                required: [epoch, shards, catalog]
                properties:
                  format: { type: integer, description: The backup format that the cluster writes. }
                  epoch: { type: integer }
                  shards: { type: integer }
                  catalog: &entries { type: array, items: { type: object } }
                  revoked: &revoked
                    type: object
                    description: By subject, the last Unix second in which a token that is now revoked was issued.
                    additionalProperties: { type: integer }
                  fileStore: { type: string, description: "The path of the node's file store, if that is a directory." }
                  lastSetAside: &lastSetAside
                    type: object
                    description: The epoch and the time of the last restore which set lost edits aside, if there was one.
                    properties: { epoch: { type: integer }, time: { type: integer }, origin: { type: integer } }
                  orders: &orders { type: array, description: Every such restore that is known., items: *lastSetAside }
        default: *problem

  /v1/admin/backup/{shard}:
    get:
      operationId: backUpShard
      summary: Stream one shard at one moment, with every edit that it has acknowledged
      description: A copy that fails part of the way breaks its connection.
      parameters:
        - { name: shard, in: path, required: true, schema: { type: integer, minimum: 0 } }
      responses:
        "200": { description: One part of a backup., content: { application/zstd: {} } }
        default: *problem

  /v1/admin/moves/hold:
    post:
      operationId: holdMoves
      summary: Keep moves from beginning for 5 s, so that a backup can catch up with them, or let them go on
      requestBody:
        content: &hold
          application/json:
            schema: { type: object, properties: { hold: { type: boolean } } }
      responses:
        "200":
          description: Every shard has heard.
          content: *hold
        default: *problem

  /v1/admin/files/adopt:
    post:
      operationId: adoptFiles
      summary: Make this node's file store the cluster's, whoever owned it
      requestBody: { required: true, content: { application/json: { schema: { type: object } } } }
      responses:
        "200":
          description: The store is marked as this cluster's.
          content:
            application/json:
              schema:
                type: object
                properties:
                  endedWait: { type: boolean, description: An unsafe recovery goes on without the lists in the former store. }
                  revokedTokens: { type: boolean, description: Every token but the caller's was revoked for that reason. }
        default: *problem

  /v1/admin/restore/lists:
    get:
      operationId: getRestoreLists
      summary: Read the revocations and erasures that a cluster has noted in this node's file store
      parameters:
        - { name: cluster, in: query, required: true, schema: { type: integer }, description: The id in the first entry of its catalog. }
      responses:
        "200":
          description: There are no notes unless this has been that cluster's store.
          content:
            application/json:
              schema:
                type: object
                properties:
                  notes:
                    type: array
                    items: { type: object, properties: { completeSince: { type: string }, revoked: *revoked, forgotten: { type: object }, orders: *orders, erased: { type: array, items: { type: object } } } }
        default: *problem

  /v1/admin/restore/begin:
    post:
      operationId: beginRestore
      summary: Claim an empty cluster for a backup, or ask how far that backup has got
      requestBody:
        required: true
        content:
          application/json:
            schema: &restore
              type: object
              required: [backup, parts]
              properties:
                backup: &backup { type: string, minLength: 1, maxLength: 128 }
                parts: { type: integer, minimum: 1 }
                format: { type: integer, description: The backup's. The default is 18. }
                imported: { type: array, readOnly: true, items: { type: integer } }
                finished: { type: boolean, readOnly: true }
                erasing: { type: boolean, readOnly: true }
                lacking: { type: array, readOnly: true, items: { type: integer }, description: Shards that an unsafe recovery has left without the backup. Send every part again and finish with `refill`. }
      responses:
        "200":
          description: Until the restore is finished, edits and reads get 503.
          content: { application/json: { schema: *restore } }
        default: *problem

  /v1/admin/restore/part:
    post:
      operationId: restorePart
      summary: Import one part of the backup
      parameters:
        - { name: backup, in: query, required: true, schema: *backup }
        - { name: part, in: query, required: true, schema: { type: integer, minimum: 0 } }
        - &wholeLength
          name: length
          in: query
          description: To send the body in pieces of at most 4 MiB, the length of the whole. Send them in order, to any node. A piece may be sent again.
          schema: { type: integer, minimum: 0 }
        - &pieceOffset { name: offset, in: query, description: Where this piece starts., schema: { type: integer, minimum: 0 } }
        - &bodyName { name: body, in: query, description: The `body` in the answer to the first piece., schema: { type: string } }
      requestBody: { required: true, content: { application/zstd: {} } }
      responses: &restored
        "200": { description: It is done., content: { application/json: { schema: { type: object } } } }
        default: *problem

  /v1/admin/backup/files/{hash}:
    get:
      operationId: backUpFile
      summary: Read a file that the backup of a shard has a row for
      parameters:
        - *hash
        - &generation { name: generation, in: query, required: true, schema: { type: integer, minimum: 1 } }
        - name: storedIn
          in: query
          description: The space, if its row says that the file was stored. If the store has lost it, the answer is then file_lost.
          schema: { type: string }
      responses: *bytes

  /v1/admin/restore/files/{hash}:
    post:
      operationId: restoreFile
      summary: Put one file of the backup in the file store
      parameters:
        - *hash
        - *generation
        - { name: size, in: query, required: true, schema: { type: integer, minimum: 0 } }
        - *wholeLength
        - *pieceOffset
        - *bodyName
      requestBody: { required: true, content: { application/octet-stream: {} } }
      responses: *restored

  /v1/admin/restore/finish:
    post:
      operationId: finishRestore
      parameters: [*wholeLength, *pieceOffset, *bodyName]
      summary: Bring in the backup's catalog, once every part is in, and start serving
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [backup]
              properties:
                backup: *backup
                catalog: *entries
                revoked: *revoked
                setAside: { type: boolean, description: Hand the edits that the backup lacks back to their devices. }
                lastSetAside: *lastSetAside
                orders: *orders
                refill: { type: boolean, description: Only open the shards that an unsafe recovery had left without the backup. }
                revokeAll: { type: boolean, description: Revoke every token that has been issued so far but the caller's. }
                keepScopes: { type: boolean, description: The scopes are known to be the latest. Without this no part of a space is served until rules are published again. }
                erasing: { type: boolean, description: Keep devices and programs waiting until this is sent again without it. }
      responses: *restored

  /v1/admin/cluster:
    get:
      operationId: getCluster
      summary: List the nodes, and the placement of every shard
      responses:
        "200":
          description: The cluster.
          content: { application/json: { schema: { $ref: "#/components/schemas/Cluster" } } }
        default: *problem

  /v1/admin/cluster/add:
    post:
      operationId: addNodes
      summary: Take back nodes that were removed; a new node joins by itself
      parameters: [$ref: "#/components/parameters/command", $ref: "#/components/parameters/givenUp"]
      requestBody: &members
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Members" } } }
      responses: &accepted
        "200":
          description: The change has begun.
          content: { application/json: { schema: { $ref: "#/components/schemas/Members" } } }
        default: *problem

  /v1/admin/cluster/remove:
    post:
      operationId: removeNodes
      summary: Move the replicas of nodes elsewhere, and then forget those nodes
      parameters: [$ref: "#/components/parameters/command", $ref: "#/components/parameters/givenUp"]
      requestBody: *members
      responses: *accepted

  /v1/admin/cluster/split:
    post:
      operationId: splitShard
      summary: Give half of a shard's spaces to a new shard; edits to them wait while they are copied
      parameters: [$ref: "#/components/parameters/command", $ref: "#/components/parameters/givenUp"]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Split" } } }
      responses:
        "200":
          description: The split has begun.
          content: { application/json: { schema: { $ref: "#/components/schemas/Split" } } }
        default: *problem

  /v1/admin/cluster/destroyed:
    post:
      operationId: declareDestroyed
      summary: Stop waiting for these nodes, which are down and whose disks are gone; loses nothing
      requestBody: *members
      responses: *accepted

  /v1/admin/cluster/abandon:
    post:
      operationId: abandonNodes
      summary: Stop waiting for these nodes, and for emptied disks; may lose acknowledged edits
      requestBody: *members
      responses: *accepted

  /v1/admin/cluster/recover:
    post:
      operationId: recoverCluster
      summary: Say how the last unsafe recovery stands, and go on without shards that it cannot fill
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                without: { type: array, items: { type: integer }, description: Shards that are to begin again empty. It must name all that are lacking. }
      responses:
        "200":
          description: How it stands.
          content:
            application/json:
              schema:
                type: object
                required: [open]
                properties:
                  open: { type: boolean, description: Devices and programs are served. }
                  waiting: { type: string, description: What is under way. }
                  lacking: { type: array, items: { type: integer }, description: Shards that have missed a restore or a split. They keep the cluster closed. }
                  restoring: { type: boolean, description: A restore is unfinished. It must be run again. }
                  storeProblem: { type: string, description: Why the file store cannot say what was revoked and erased. }
                  backup: { type: string, description: The backup from which the cluster was restored. }
                  emptied: { type: array, items: { type: integer }, description: Shards that this request has had begin again empty. }
                  empty: { type: array, items: { type: integer }, description: Shards that the recovery has left with no space. }
                  listed: { type: boolean, description: The file store had been given all the revocations and erasures that the cluster knew of. }
                  listedSince: { type: string, format: date-time, description: It has had every addition since this time. }
                  confirmed: { type: string, format: date-time, description: The cluster had last found it whole at this time. }
                  unerased: { type: string, description: Why some erasures are not in force. }
                  checksTokens: { type: boolean }
                  damagedNote: { type: boolean, description: A note in the store was damaged. Every token was therefore revoked. }
        default: *problem

  /healthz:
    get:
      operationId: getHealth
      summary: Succeeds while the process runs
      security: []
      responses: &status
        "200":
          description: It is so.
          content:
            application/json:
              schema: { type: object, required: [status], properties: { status: { type: string } } }
        default: *problem

  /readyz:
    get:
      operationId: getReadiness
      summary: Succeeds while the node should be sent traffic, and otherwise says why not
      security: []
      responses: *status

  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics, for the scope shapeshift:metrics
      responses:
        "200": { description: The metrics., content: { text/plain: {} } }
        default: *problem

  /debug/pprof/{profile}:
    get:
      operationId: getProfile
      summary: A Go profile of this node, for the admin scope
      parameters:
        - name: profile
          in: path
          required: true
          schema:
            type: string
            enum: [allocs, block, goroutine, heap, mutex, profile, threadcreate, trace]
        - { name: seconds, in: query, schema: { type: integer, minimum: 1 } }
      responses:
        "200": { description: The profile., content: { application/octet-stream: {} } }
        default: *problem

  /debug/due:
    get:
      operationId: getDueWork
      summary: The background work that this node has yet to do, in words that may change, for the admin scope
      responses:
        "200": { description: The work., content: { application/json: { schema: { type: array, items: { type: string } } } } }
        default: *problem

  /v1/openapi.yaml:
    get:
      operationId: getOpenAPI
      summary: This file
      security: []
      responses:
        "200": { description: This file., content: { application/yaml: {} } }
        default: *problem

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      bearerFormat: JWT
      description: Paths under /v1/admin need the scope shapeshift:admin.

  parameters:
    command:
      name: Shapeshift-Command
      in: header
      description: A random key of at most 64 bytes, which is the same in each try of one command.
      schema: { type: string }
    givenUp:
      name: Shapeshift-Given-Up
      in: header
      description: How many earlier tries with that key got no answer from a node. Once a try has acted, any with a smaller number is refused.
      schema: { type: integer }
    deleted:
      name: deleted
      in: query
      description: Reads the records that are deleted, or hidden with a deleted parent, instead of the live ones.
      schema: { type: boolean }
    space:
      name: space
      in: path
      required: true
      example: north:crew-12
      schema: { type: string, maxLength: 128, pattern: "^[-\\w.@+=~]+:[-\\w.:@+=~]+$" }
    collection:
      name: collection
      in: path
      required: true
      description: A collection, or the path of a list, such as inspections.photos.
      schema: { type: string }
    id: { name: id, in: path, required: true, schema: { type: string } }
    version:
      { name: version, in: query, required: true, description: The reader's., schema: *version }
    fingerprint:
      name: fingerprint
      in: query
      description: That of the version, as the reader knows it. If the cluster's differs, the answer is 410.
      schema: { type: string }
    retired:
      name: retired
      in: query
      description: Lets an admin read at a retired version. Anyone else still gets 426.
      schema: { type: boolean, default: false }
    after:
      name: after
      in: query
      description: The `next` of the page before, or the last cursor received.
      schema: { type: string }
    end:
      name: end
      in: query
      description: Asks that a complete stream of lines end with an empty one. The header `Shapeshift-End` then says that it will.
      schema: { type: string, enum: [empty-line] }
    cursor: { name: cursor, in: query, description: Another name for `after`., schema: { type: string } }
    limit:
      name: limit
      in: query
      description: A page also ends at 10,000 items, and at about 4 MiB.
      schema: { type: integer, minimum: 1, default: 1000 }

  headers:
    Cursor:
      description: Where the space's log stood. A 404 has it too.
      required: true
      schema: { $ref: "#/components/schemas/Cursor" }
    Revision:
      description: The revision of the catalog that translated the answer.
      required: true
      schema: { type: integer }

  responses:
    Problem:
      description: After 429 or 503, wait for Retry-After seconds and send the same request again.
      headers:
        Retry-After: { schema: { type: integer } }
      content: { application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } } }

  schemas:
    Version: { type: integer, minimum: 1 }
    Cursor: { type: string, description: "A place in a space's log, and the lenses through which it was read.", example: 17.e1jtvqemy8fr.tmyc8g2kw.r05 }
    Next: { type: string, nullable: true, description: Pass it as `after`. Null on the last page. }
    Fields: { type: object, additionalProperties: true }
    Code: { type: string, enum: [invalid, record_missing, record_deleted, record_erased, forbidden, too_large, overtaken, quota_exceeded, writer_forgotten, id_taken, rule_refused, rule_undecided, parted, conflict_closed, record_in_use, restored, lost] }

    Problem:
      type: object
      required: [type, title, status, detail, code]
      properties:
        type: { type: string }
        title: { type: string }
        status: { type: integer }
        detail: { type: string }
        code:
          type: string
          enum:
            [bad_request, unpublished, needs_auth, forbidden, writer_taken, no_route, no_collection,
             no_record, wrong_method, gap, number_used, trimmed, restored, too_large, refused,
             upgrade_required, rate_limited, unavailable, no_rejection, quarantined, id_taken, rule_refused, rule_undecided,
             not_arrived, file_lost, erased, wrong_hash, no_file_store, quota_exceeded, store_full, devices_absent]
        next: { type: integer, description: "With 409: the number of the writer's next edit, or the offset from which to send a file." }
        verdicts:
          description: "With 409: the verdicts on the request's first edits, if it got that far."
          type: array
          items: { $ref: "#/components/schemas/Verdict" }
        movedTo: { type: string, description: "With 404: the space to which the record has gone." }
        oldest: { $ref: "#/components/schemas/Cursor" }

    Edits:
      type: object
      required: [version, writer, edits]
      properties:
        version: *version
        fingerprint: { type: string, description: "That of the version, as the caller knows it. If the cluster's differs, the answer is 410." }
        writer: { type: string, minLength: 1, maxLength: 128 }
        onlyNew: { type: boolean, description: "Reject an edit that creates an id which is taken, and hold none that the rules cannot judge." }
        places: { type: boolean, description: Say in each verdict where its edit was decided. }
        edits:
          type: array
          maxItems: 100000
          items:
            type: object
            description: An edit has either ops or keep.
            required: [seq]
            properties:
              seq: { type: integer, minimum: 1 }
              version: *version
              seen: { $ref: "#/components/schemas/Cursor" }
              ops: { type: array, maxItems: 4096, items: { $ref: "#/components/schemas/Op" } }
              keep: { $ref: "#/components/schemas/Keep" }
              compared:
                description: For an upsert, when it read the records. The edit is rejected if another import has written to them since.
                allOf: [{ $ref: "#/components/schemas/Cursor" }]
              former:
                description: "For an edit that is sent again after a restore: the `at` of each verdict that it has had, oldest first."
                type: array
                maxItems: 64
                items: { $ref: "#/components/schemas/Cursor" }
    Keep:
      type: object
      description: Settles a conflict for everybody.
      required: [conflict, side]
      properties:
        conflict: { type: string, description: As the conflict is listed. }
        side: { type: string, enum: [lost, won] }
    Op:
      type: object
      required: [op, collection, id]
      properties:
        op: { type: string, enum: [create, update, delete, restore, purge, arrive, repair, erase], description: Only the server writes the last four. }
        collection: { type: string }
        id: { type: string }
        parent: { type: string, description: The record whose list holds this item. }
        position: { type: string, description: Items are in order of position. }
        set: { $ref: "#/components/schemas/Fields" }
        base:
          description: The values that the author saw, shaped like set. With them, the write can merge with others. An update normally leaves out a value that equals its base.
          allOf: [{ $ref: "#/components/schemas/Fields" }]
    Verdict:
      type: object
      required: [seq, status]
      properties:
        seq: { type: integer }
        status: &verdict { type: string, enum: [applied, rejected] }
        code: { $ref: "#/components/schemas/Code" }
        reason: { type: string }
        rule: { type: string, description: "The rule that stopped the edit, if one did." }
        at: { $ref: "#/components/schemas/Cursor" }
        space: { type: string, description: "With `places`: the space to which the edit followed its records." }
    Rejection:
      type: object
      required: [time, version, author, seq, count, code, reason]
      properties:
        <<: &writer
          time: { type: string, format: date-time, description: For people only. }
          version: *version
          subject: { type: string }
          author: { type: string, description: "A device, or an HTTP writer." }
          launch: { type: integer, description: Absent for an HTTP writer. }
          seq: { type: integer }
        count: { type: integer, description: "How many edits, numbered from seq." }
        code: { $ref: "#/components/schemas/Code" }
        reason: { type: string }
        rule: { type: string, description: "The rule that stopped the edit, if one did." }
        position: { type: integer, description: Its place in the log. Forbidden edits have none. }
        ops:
          description: In its writer's words, and not necessarily valid. Absent if the edit is not kept.
          type: array
          items: { nullable: true }
        keep: { $ref: "#/components/schemas/Keep" }
        raw: { type: string, format: byte, description: "The edit as it arrived, if `ops` may not show all of it." }
        reapplied: { type: integer, description: The position at which an admin has applied it since. }

    Record:
      type: object
      required: [id]
      properties: { id: { type: string } }
      additionalProperties: true
    Write:
      type: object
      required: [version, field, value]
      properties:
        position: { type: integer }
        version: *version
        subject: { type: string }
        author: { type: string }
        deviceTime: &deviceTime { type: string, format: date-time, description: "When it was made, by its device's clock." }
        field: { type: string }
        value: { nullable: true }
    Untranslated:
      type: array
      items:
        type: object
        required: [field, written]
        properties:
          field: { type: string }
          written: { type: array, items: { $ref: "#/components/schemas/Write" } }
    Conflict:
      type: object
      required: [conflict, kind, collection, id, fields, lost, won]
      properties:
        conflict: { type: string, description: Names the conflict in an edit that settles it. }
        kind: { type: string, enum: [overwrite, delete] }
        collection: { type: string }
        id: { type: string }
        record: { type: string, description: "The id of the stored record, if the collection is made from others. For an item, it is that of the record which holds it." }
        fields: { type: array, items: { type: string } }
        lost: &side
          allOf:
            - $ref: "#/components/schemas/Write"
            - properties:
                set: { $ref: "#/components/schemas/Fields" }
                omitted: { type: boolean, description: "The side has values that are not given, as when the conflict is a guess at an item." }
        won: *side
        current:
          description: What the fields hold now, if that is not `won.set`. To keep either side leaves that later work standing.
          allOf: [{ $ref: "#/components/schemas/Fields" }]
        work:
          description: What the edit that lost to a delete wrote, in the words of its own version.
          type: array
          items: { $ref: "#/components/schemas/Op" }
        rejected: { type: boolean, description: "The lost change has not been made, since the record did not have its item." }
        settled: { type: boolean, description: Somebody else has kept the winner. It is listed only for the `writer` that lost. }
        moved: { type: boolean, description: The record had left the space. It is listed only for the `writer` that lost. }

    Origin:
      type: object
      required: [position, time, revision, version, author, seq]
      properties:
        <<: *writer
        position: { type: integer }
        revision: { type: integer, description: Of the catalog when the edit was decided. }
        deviceTime: *deviceTime
        via: { type: string, description: "The space to which the edit was sent, and in which it has its `seq`, if it has followed its record from there." }
        movedTo: { type: string, description: "In a move's old space, the new one. A move has no author." }
        movedFrom: { type: string, description: "In a move's new space, the old one." }
    Logged:
      allOf:
        - $ref: "#/components/schemas/Origin"
        - required: [status, seen, ops]
          properties:
            status: *verdict
            seen: { type: integer }
            ops: { type: array, items: { $ref: "#/components/schemas/Op" } }
            keep: { $ref: "#/components/schemas/Keep" }
            rejection: { $ref: "#/components/schemas/Rejection" }
            frame: { type: string, format: byte }
    Translated:
      nullable: true
      allOf:
        - $ref: "#/components/schemas/Op"
        - properties:
            untranslated: { $ref: "#/components/schemas/Untranslated" }
            inexact:
              description: The server no longer knows all that the record held before the op.
              type: boolean
            omitted:
              description: The edit is too costly to translate whole, so this op comes without its values. Read the record.
              type: boolean
    Change:
      allOf:
        - $ref: "#/components/schemas/Origin"
        - required: [cursor, ops]
          properties:
            cursor: { $ref: "#/components/schemas/Cursor" }
            ops: { type: array, items: { $ref: "#/components/schemas/Translated" } }
            stale:
              description: What to read again, since the edit may have changed it in ways that the ops do not say. With no id, it is the whole collection.
              type: array
              items: { type: object, required: [collection], properties: { collection: { type: string }, id: { type: string } } }
            erased: { type: boolean, description: The ops delete records that have been erased. }
    Written:
      type: array
      items:
        type: object
        required: [position, version, author, written]
        properties:
          position: { type: integer }
          version: *version
          subject: { type: string }
          author: { type: string }
          deviceTime: *deviceTime
          written: { $ref: "#/components/schemas/Op" }
    History:
      type: object
      required: [history, conflicts, next, complete]
      properties:
        history:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/Origin"
              - required: [written, translated]
                properties:
                  written: { $ref: "#/components/schemas/Op" }
                  translated: { $ref: "#/components/schemas/Translated" }
                  hidden:
                    description: What the version would have seen of the op, if its record was deleted before and after it.
                    allOf: [{ $ref: "#/components/schemas/Translated" }]
                  keep: { $ref: "#/components/schemas/Keep" }
                  previous: { $ref: "#/components/schemas/Fields" }
                  overwritten: { $ref: "#/components/schemas/Written" }
        conflicts: { type: array, items: { $ref: "#/components/schemas/Conflict" } }
        next: { $ref: "#/components/schemas/Next" }
        rejected: { type: array, items: { $ref: "#/components/schemas/Rejection" } }
        complete: { type: boolean, description: "False if the record is older than the log, or has come from another space." }
        trimmed: { type: boolean, description: This space's log has lost some of the edits that were made here. }
        formerSpaces:
          description: The other spaces that the record has been in, oldest first. Ask each for its part of the history.
          type: array
          items: { type: string }
        movedTo: { type: string, description: "With `departed`, the space for which the record has left this one." }
        earlier: { $ref: "#/components/schemas/Written" }
        untranslated: { $ref: "#/components/schemas/Untranslated" }

    Catalog:
      type: object
      required: [revision, head, versions]
      properties:
        revision: { type: integer }
        head: { type: integer, description: "The newest version that is not withdrawn, or 0." }
        versions:
          type: array
          items:
            type: object
            required: [version, parent, description, fingerprint, amended, withdrawn, retired]
            properties:
              version: *version
              parent: { type: integer }
              description: { type: string }
              fingerprint: { type: string }
              amended: { type: boolean }
              withdrawn: { type: boolean }
              retired: { type: boolean }
        entries:
          type: array
          items:
            type: object
            required: [revision, kind, number]
            properties:
              revision: { type: integer }
              kind: { type: string, enum: [publish, amend, rollback, retire, rules, erase] }
              number: *version
              version: { type: object, description: The compiled shape and lenses. }
              cluster: { type: integer, description: "The cluster's permanent id, in the first entry only." }
              replaced: { type: boolean, description: The version was published together with a later one that replaces it. }
              time: { type: integer, description: Unix milliseconds. }
              source: { type: string, description: The migration file. Only admins get it. }
              by: { type: string, description: Only admins get it. }
    File:
      type: object
      required: [name, source]
      properties:
        name: { type: string, description: For error messages. }
        source: { type: string, description: "A migration file, in YAML or JSON." }
    Evolved:
      type: object
      required: [revision, results]
      properties:
        revision: { type: integer }
        results:
          type: array
          items:
            type: object
            required: [version, changed, note]
            properties: { version: *version, changed: { type: boolean }, note: { type: string }, formerStores: *formerStores }
        warnings: { type: array, items: { type: string }, description: Each rule that does not fit the catalog as it now is. }

    Rules:
      type: object
      required: [version, source, rules, held, complete]
      properties:
        version: { type: integer, description: The version whose fields the rules name. 0 if none were ever published. }
        source: { type: string }
        rules:
          type: array
          items:
            type: object
            required: [name, collection, "on"]
            properties:
              name: { type: string }
              collection: { type: string }
              "on": { type: array, items: { type: string, enum: [create, update, delete, move] } }
              misfit: { type: string, description: Why it does not fit the newest version. }
        scopes: { type: array, items: { type: string }, description: The collections that have one. }
        scopeNotes: { type: array, items: { type: string }, description: "What does not fit in those, or may surprise their author." }
        held: { type: object, additionalProperties: { type: integer }, description: How many edits each space holds. }
        complete: { type: boolean }

    Trial:
      type: object
      required: [spaces, edits, rules, complete]
      properties:
        spaces: { type: integer }
        edits: { type: integer }
        complete: { type: boolean }
        rules:
          type: array
          items:
            type: object
            required: [name, refused, held, unknown, examples]
            properties:
              name: { type: string }
              refused: { type: integer }
              held: { type: integer }
              unknown: { type: integer, description: Edits whose verdict depends on a claim that the request did not give. }
              examples:
                type: array
                items:
                  type: object
                  properties:
                    space: { type: string }
                    position: { type: integer }
                    subject: { type: string }
                    version: *version
                    code: { $ref: "#/components/schemas/Code" }
                    reason: { type: string }

    Checked:
      type: object
      required: [versions, records, complete, progress, next]
      properties:
        versions: { type: array, items: { $ref: "#/components/schemas/CheckedVersion" } }
        records: { type: integer }
        complete: { type: boolean }
        progress: { type: number }
        next: { $ref: "#/components/schemas/Next" }
    CheckedVersion:
      type: object
      required: [version, parent, amendment, lenses]
      properties:
        version: *version
        parent: { type: integer }
        amendment: { type: boolean }
        lenses: { type: array, items: { $ref: "#/components/schemas/CheckedLens" } }
        unseen: { type: array, items: { $ref: "#/components/schemas/Unseen" } }
        previews: { type: array, items: { $ref: "#/components/schemas/Preview" } }
    CheckedLens:
      type: object
      required: [kind, collection, from, to, generated, real]
      properties:
        kind: { type: string }
        collection: { type: string }
        from: { type: array, items: { type: string } }
        to: { type: array, items: { type: string } }
        mistake: { type: string, description: Why the lens is refused. }
        warnings: { type: array, items: { type: string } }
        generated: { $ref: "#/components/schemas/Tally" }
        real: { $ref: "#/components/schemas/Tally" }
    Tally:
      type: object
      required: [values, fellBack, failed, inexact, changed]
      properties:
        values: { type: integer }
        fellBack: { type: integer }
        failed: { type: integer }
        inexact: { type: integer }
        changed: { type: integer }
        examples: { type: array, items: { $ref: "#/components/schemas/Example" } }
    Example:
      type: object
      required: [outcome, before, after]
      properties:
        outcome: { type: string, enum: [exact, fell_back, failed, inexact, changed] }
        space: { type: string }
        id: { type: string }
        before: { $ref: "#/components/schemas/Fields" }
        after: { $ref: "#/components/schemas/Fields" }
        back: { $ref: "#/components/schemas/Fields" }
    Unseen:
      type: object
      required: [version, fields]
      properties:
        version: *version
        fields: { type: array, items: { type: string } }
    Preview:
      type: object
      required: [space, collection, id, before, after]
      properties:
        space: { type: string }
        collection: { type: string }
        id: { type: string }
        before: { $ref: "#/components/schemas/Fields" }
        after: { $ref: "#/components/schemas/Fields" }

    Impact:
      type: object
      required: [versions, only, records, sampled, complete]
      properties:
        versions: { type: array, items: { $ref: "#/components/schemas/Usage" } }
        only: { type: array, items: { $ref: "#/components/schemas/Held" } }
        records: { type: integer }
        sampled: { type: boolean }
        unrepaired: { type: array, items: { $ref: "#/components/schemas/Unrepaired" } }
        moreUnrepaired: { type: boolean }
        complete: { type: boolean }
    UnrepairedRecords:
      type: object
      required: [unrepaired, next]
      properties:
        unrepaired: { type: array, items: { $ref: "#/components/schemas/Unrepaired" } }
        next: { $ref: "#/components/schemas/Next" }
    Unrepaired:
      type: object
      required: [space, collection, id]
      properties:
        space: { type: string }
        collection: { type: string }
        id: { type: string }
    Usage:
      type: object
      required: [version, edits, devices]
      properties:
        version: *version
        edits: { type: integer }
        devices: { type: integer }
    Held:
      type: object
      required: [field, values]
      properties:
        field: { type: string }
        values: { type: integer }
    Review:
      type: object
      required: [edits, next]
      properties:
        edits: { type: array, items: { $ref: "#/components/schemas/Suspect" } }
        trimmed: { type: array, items: { type: string } }
        next: { $ref: "#/components/schemas/Next" }
    Suspect:
      allOf:
        - $ref: "#/components/schemas/Logged"
        - type: object
          required: [space, why, late]
          properties:
            space: { type: string }
            why: { type: string, enum: [wrote, saw, older] }
            late: { type: boolean }
    UntranslatedRecords:
      type: object
      required: [records, next]
      properties:
        records: { type: array, items: { $ref: "#/components/schemas/UntranslatedRecord" } }
        next: { $ref: "#/components/schemas/Next" }
    UntranslatedRecord:
      type: object
      required: [collection, id, fields]
      properties:
        collection: { type: string }
        id: { type: string }
        fields: { $ref: "#/components/schemas/Untranslated" }

    Census:
      type: object
      required: [versions]
      properties:
        versions: { type: array, items: { $ref: "#/components/schemas/Cohort" } }
    Cohort:
      type: object
      required: [version, devices, refused, lastSeen, hour, day, week]
      properties:
        version: { type: integer }
        devices: { type: integer }
        refused: { type: integer }
        lastSeen: { type: string, format: date-time }
        hour: { type: integer }
        day: { type: integer }
        week: { type: integer }
        unsent:
          type: object
          description: The work that these devices had yet to deliver when they last reported.
          required: [edits, files, devices, unreported]
          properties:
            edits: { $ref: "#/components/schemas/WorkTally" }
            files: { $ref: "#/components/schemas/WorkTally" }
            devices: { type: integer, description: How many hold any. }
            unreported: { type: integer, description: How many have never reported. }
    WorkTally:
      type: object
      required: [count]
      properties:
        count: { type: integer }
        oldest: { type: string, format: date-time }
    Devices:
      type: object
      required: [devices, next]
      properties:
        devices: { type: array, items: { $ref: "#/components/schemas/Device" } }
        next: { $ref: "#/components/schemas/Next" }
    Device:
      type: object
      required: [author, version, lastSeen, state]
      properties:
        author: { type: string }
        subject: { type: string }
        version: { type: integer }
        lastSeen: { type: string, format: date-time }
        refused: { type: string }
        sdk: { type: string, description: "The library and its release, such as js/0.2.0." }
        state: { type: string, enum: [synced, syncing, offline, refused] }
        unverified: { type: boolean, description: It has never shown a good token for the subject. }
        lastConnected: { type: string, format: date-time }
        lastSynced: { type: string, format: date-time }
        lastRefusal:
          type: object
          required: [time, cause, reason]
          properties:
            time: { type: string, format: date-time }
            cause: { type: string }
            reason: { type: string }
            unverified: { type: boolean, description: The subject is from a token that failed its check. }
        work:
          type: object
          required: [reported, pending, rejected, files, othersPending, othersFiles]
          properties:
            reported: { type: string, format: date-time }
            unverified: { type: boolean, description: Some of it came with a token that failed its check. }
            pending: { $ref: "#/components/schemas/WorkTally" }
            rejected: { $ref: "#/components/schemas/WorkTally" }
            files: { $ref: "#/components/schemas/WorkTally" }
            othersPending: { $ref: "#/components/schemas/WorkTally" }
            othersFiles: { $ref: "#/components/schemas/WorkTally" }

    Live:
      type: object
      required: [time, total, nodes]
      properties:
        time: { type: string, format: date-time }
        total: { $ref: "#/components/schemas/Pulse" }
        nodes: { type: array, items: { $ref: "#/components/schemas/NodePulse" } }
    Pulse:
      type: object
      required: [connections, catchingUp, editsPerSecond, rejectedPerSecond, ackP50Ms, ackP99Ms]
      properties:
        connections: { type: number }
        catchingUp: { type: number }
        editsPerSecond: { type: number }
        rejectedPerSecond: { type: number }
        ackP50Ms: { type: number }
        ackP99Ms: { type: number }
    NodePulse:
      allOf:
        - $ref: "#/components/schemas/Pulse"
        - type: object
          required: [address, answered]
          properties: { address: { type: string }, answered: { type: boolean } }

    Space:
      type: object
      required: [name, shard, head, floor, records]
      properties:
        name: { type: string }
        shard: { type: integer }
        head: { type: integer }
        floor: { type: integer }
        records: { type: integer, description: "Roughly, with list items and deleted records." }
        quarantined: { type: boolean }
        moveSteps: { type: integer, description: It changes whenever a record moves to or from the space. }
    Members:
      type: object
      properties:
        addresses: { type: array, description: Peer addresses., items: { type: string } }
        keepTokens: { type: boolean, description: Only for abandon. Tokens go on working even if no file store says which were revoked. }
        guardScopes: { type: boolean, description: "Only for abandon. It changes nothing, but a node of release 0.4 refuses it. Its recovery could serve scopes that were narrowed." }
    Split:
      type: object
      required: [shard]
      properties:
        shard: { type: integer }
    Shard:
      type: object
      properties:
        shard: { type: integer }
        leader: { type: string }
        replicas:
          type: array
          items:
            type: object
            properties:
              address: { type: string }
              voter: { type: boolean }
              fenced: { type: boolean, description: "It takes no part yet, as after a start, or its node does not answer." }
              current: { type: boolean }
              applied: { type: integer }
              waiting: { type: string }
    Cluster:
      type: object
      required: [epoch, shards, replicas, nodes, directory, placement, settled]
      properties:
        epoch: { type: integer }
        shards: { type: integer }
        first_shards: { type: integer, description: How many there were before any was split. }
        replicas: { type: integer }
        settled: { type: boolean }
        steered: { type: boolean, description: Devices are redirected to the leaders of their shards. }
        directory: { $ref: "#/components/schemas/Shard" }
        placement: { type: array, items: { $ref: "#/components/schemas/Shard" } }
        nodes:
          type: array
          items:
            type: object
            properties:
              address: { type: string }
              url: { type: string }
              zone: { type: string }
              live: { type: boolean }
              leaving: { type: boolean }
              slow: { type: boolean }
              replicas: { type: integer }
              leaders: { type: integer }
              problem: { type: string }
