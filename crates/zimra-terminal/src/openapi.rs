//! The parts of the OpenAPI document that all operations share.

use utoipa::openapi::path::{Operation, Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{self, Content, Header, Object, Ref, Required, Response, Type};
use utoipa::{IntoParams, OpenApi, PartialSchema, ToSchema};
use zimra_protocol::limits::IDEMPOTENCY_KEY_BYTES;

use crate::caller::KEY_HEADER;
use crate::model::{
    ConversationEvent, Cursor, GapEvent, PeerPositionEvent, ReadEvent, SettingsEvent,
};
use crate::problem::{self, Problem};

#[derive(OpenApi)]
#[openapi(
    info(title = "Zimra", description = "The HTTP API of a Zimra terminal."),
    security(("token" = [])),
    components(schemas(Problem, Cursor, crate::routes::NotificationEvent, GapEvent, PeerPositionEvent, ReadEvent, ConversationEvent, SettingsEvent))
)]
pub(crate) struct BaseDocument;

/// Documents that an operation requires `Idempotency-Key`.
pub(crate) struct RequiredKey;

impl IntoParams for RequiredKey {
    fn into_params(_: impl Fn() -> Option<ParameterIn>) -> Vec<Parameter> {
        vec![build_key_parameter(Required::True)]
    }
}

/// Adds the security scheme, path parameters, `Idempotency-Key` and error responses.
pub(crate) fn complete_document(document: &mut openapi::OpenApi) {
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    for (path, item) in &mut document.paths.paths {
        let writes = [&mut item.post, &mut item.put, &mut item.patch, &mut item.delete];
        for operation in writes.into_iter().flatten() {
            complete_operation(operation, path);
            let parameters = operation.parameters.get_or_insert_default();
            if !parameters.contains(&build_key_parameter(Required::True).into()) {
                parameters.push(build_key_parameter(Required::False).into());
            }
        }
        if let Some(operation) = &mut item.get {
            complete_operation(operation, path);
        }
    }
}

fn complete_operation(operation: &mut Operation, path: &str) {
    for name in path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}')) {
        let parameter = ParameterBuilder::new()
            .name(name)
            .parameter_in(ParameterIn::Path)
            .required(Required::True)
            .schema(Some(if name == "sequence" { u64::schema() } else { String::schema() }));
        operation.parameters.get_or_insert_default().push(parameter.build().into());
    }
    for (status, description) in [
        ("4XX", "The request is invalid or not permitted."),
        ("429", "A rate limit refused the request."),
        ("503", "The request was refused, or the outcome of the write is unknown."),
    ] {
        let content = Content::new(Some(Ref::from_schema_name(Problem::name())));
        let mut response =
            Response::builder().description(description).content(problem::CONTENT_TYPE, content);
        if status != "4XX" {
            response = response.header("Retry-After", Header::new(u32::schema()));
        }
        operation.responses.responses.insert(status.to_owned(), response.into());
    }
}

fn build_key_parameter(required: Required) -> Parameter {
    let schema = Object::builder()
        .schema_type(Type::String)
        .min_length(Some(*IDEMPOTENCY_KEY_BYTES.start()))
        .max_length(Some(*IDEMPOTENCY_KEY_BYTES.end()));
    ParameterBuilder::new()
        .name(KEY_HEADER)
        .parameter_in(ParameterIn::Header)
        .required(required)
        .description(Some("Makes a repeat return the first result. A UUIDv7 is fastest."))
        .schema(Some(schema))
        .build()
}
