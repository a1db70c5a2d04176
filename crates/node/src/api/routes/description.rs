//! The OpenAPI description, in the form that generators of clients can read.

use serde_json::{Value, json};
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};

use super::JSON;

/// The file that `/openapi.json` serves.
pub fn finish(mut description: OpenApi) -> Value {
    describe_problems(&mut description);
    let mut file = json!(description);
    let schemas = file["components"]["schemas"].clone();
    flatten(&mut file, &schemas);
    file
}

/// Any route can answer with a `Problem`.
fn describe_problems(description: &mut OpenApi) {
    let problems = [
        ("4XX", "The request is wrong, or comes too fast. `retry` says whether trying again can help."),
        ("5XX", "The node is busy, catching up or halted."),
    ];
    let items = description.paths.paths.values_mut();
    for operation in items.flat_map(|item| [&mut item.get, &mut item.post]).flatten() {
        for (status, meaning) in problems {
            let content = Content::new(Some(Ref::from_schema_name("Problem")));
            let response = ResponseBuilder::new().description(meaning).content(JSON, content);
            operation.responses.responses.insert(status.to_owned(), response.into());
        }
    }
}

/// Rewrites each `allOf` as one object, or as a `oneOf` of objects.
///
/// utoipa writes `allOf` for a flattened field, and for a variant that wraps a struct. A generator that cannot read one
/// leaves out every answer that holds it, and its client then returns nothing for a transfer that was paid.
fn flatten(value: &mut Value, schemas: &Value) {
    if value["allOf"].is_array() {
        let mut all = alternatives(value, schemas);
        let description = value.get("description").cloned();
        *value = if all.len() == 1 { all.remove(0) } else { json!({ "oneOf": all }) };
        description.into_iter().for_each(|it| value["description"] = it);
    }
    match value {
        Value::Array(items) => items.iter_mut().for_each(|it| flatten(it, schemas)),
        Value::Object(fields) => fields.values_mut().for_each(|it| flatten(it, schemas)),
        _ => {}
    }
}

/// The plain objects, of which whatever fits this schema is one.
fn alternatives(schema: &Value, schemas: &Value) -> Vec<Value> {
    if let Some(name) = schema["$ref"].as_str().and_then(|it| it.rsplit('/').next()) {
        return alternatives(&schemas[name], schemas);
    }
    if let Some(choices) = schema["oneOf"].as_array() {
        return choices.iter().flat_map(|it| alternatives(it, schemas)).collect();
    }
    let Some(parts) = schema["allOf"].as_array() else { return vec![schema.clone()] };
    let mut start = json!({ "type": "object", "properties": {}, "required": [] });
    schema.get("description").into_iter().for_each(|it| start["description"] = it.clone());
    parts.iter().fold(vec![start], |so_far, part| {
        let choices = alternatives(part, schemas);
        so_far.iter().flat_map(|one| choices.iter().map(|other| joined(one.clone(), other))).collect()
    })
}

/// An object with the fields of both.
fn joined(mut one: Value, other: &Value) -> Value {
    for (name, field) in other["properties"].as_object().into_iter().flatten() {
        one["properties"][name] = field.clone();
    }
    one["required"] =
        [&one, other].iter().filter_map(|it| it["required"].as_array()).flatten().cloned().collect();
    if let (None, Some(description)) = (one.get("description"), other.get("description")) {
        one["description"] = description.clone();
    }
    one
}
