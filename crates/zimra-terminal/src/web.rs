//! The web client, whose files are embedded in the binary from `web/`.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::LazyLock;

use axum::Router;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use serde_json::json;

/// Nothing comes from another host, and no script can turn a string into markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self' blob:; media-src blob:; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types service-worker";

/// Expands to the URL path and content of each listed file of the calling crate's `web/`.
#[macro_export]
macro_rules! embed_files {
    ($($path:literal),* $(,)?) => {
        &[$(($path, include_str!(concat!("../web", $path)))),*]
    };
}

/// Each file's URL path and content.
const FILES: &[(&str, &str)] = embed_files![
    "/index.html",
    "/icon.svg",
    "/style.css",
    "/annotations.js",
    "/api.js",
    "/dom.js",
    "/drafts.js",
    "/engagement.js",
    "/errors.js",
    "/event-stream.js",
    "/file-preparation.js",
    "/files.js",
    "/image-formats.js",
    "/inbox.js",
    "/main.js",
    "/names.js",
    "/notifications.js",
    "/open-conversation.js",
    "/outbox.js",
    "/positions.js",
    "/recording.js",
    "/request-queue.js",
    "/scroll.js",
    "/session.js",
    "/shared-stream.js",
    "/sign-out.js",
    "/storage.js",
    "/video-metadata.js",
    "/view-loader.js",
    "/views/attachments.js",
    "/views/bubble.js",
    "/views/changes.js",
    "/views/chat-controls.js",
    "/views/chat.js",
    "/views/chats.js",
    "/views/components.js",
    "/views/composer.js",
    "/views/descriptions.js",
    "/views/feed.js",
    "/views/group.js",
    "/views/invite.js",
    "/views/notifications.js",
    "/views/people.js",
    "/views/posts.js",
    "/views/profile.js",
    "/views/push-switch.js",
    "/views/recovery.js",
    "/views/safety.js",
    "/views/settings.js",
    "/views/sign-in.js",
    "/views/thread.js",
    "/views/transcript.js",
];

/// [`FILES`], without comments and needless spaces. Those are a quarter of the first load.
static SERVED_FILES: LazyLock<Vec<(&str, String)>> = LazyLock::new(|| {
    let convert_file = |&(path, content): &(&'static str, &str)| {
        let content = match path.rsplit('.').next() {
            Some("js") => minify_script(content),
            Some("css") => {
                let lines = content.lines().map(str::trim_start).filter(|it| !it.starts_with("/*"));
                Vec::from_iter(lines)
                    .join(" ")
                    .replace(": ", ":")
                    .replace("; ", ";")
                    .replace(" { ", "{")
                    .replace("}  ", "}")
            }
            _ => content.into(),
        };
        (path, content)
    };
    FILES.iter().map(convert_file).collect()
});

fn minify_script(script: &str) -> String {
    remove_comment_lines(script).lines().map(remove_spaces).collect()
}

/// Empties the lines that have only a comment. The other lines keep their numbers.
fn remove_comment_lines(script: &str) -> String {
    let is_comment = |line: &str| {
        let is_block_line = ["/**", "* ", "*/"].iter().any(|start| line.starts_with(start));
        let has_no_code = line.split_once("*/").is_none_or(|(_, remainder)| remainder.is_empty());
        line.starts_with("//") || line == "*" || (is_block_line && has_no_code)
    };
    script
        .lines()
        .flat_map(|line| [if is_comment(line.trim()) { "" } else { line }, "\n"])
        .collect()
}

/// Returns a line of a script without its indentation, and without the spaces beside punctuation outside
/// strings. It keeps everything from the first character that may start another kind of literal.
fn remove_spaces(line: &str) -> String {
    const PUNCTUATION: &[char] = &['=', ',', ';', ':', '?', '|', '&', '<', '>', '(', ')', '{', '}'];
    let (mut output, mut remainder, mut is_in_string) = (String::new(), line.trim_start(), false);
    while let Some(character) = remainder.chars().next() {
        if character == '\\' || (!is_in_string && "`'/".contains(character)) {
            break;
        }
        remainder = &remainder[character.len_utf8()..];
        is_in_string ^= character == '"';
        let is_needless = character == ' '
            && !is_in_string
            && (output.ends_with(PUNCTUATION) || remainder.starts_with(PUNCTUATION));
        output.extend((!is_needless).then_some(character));
    }
    output + remainder + "\n"
}

/// The service worker, after the declaration of the files that it caches.
static SERVICE_WORKER: LazyLock<String> = LazyLock::new(|| {
    let paths = Vec::from_iter(FILES.iter().map(|(path, _)| convert_to_route(path)));
    let files = json!({"version": format!("{:x}", compute_hash(FILES)), "paths": paths});
    format!("const FILES = {files};\n{}", minify_script(include_str!("../web/service-worker.js")))
});

pub(crate) fn build_router() -> Router {
    let files = Vec::from_iter(SERVED_FILES.iter().map(|(path, content)| (*path, &content[..])));
    build_file_router("", &files)
        .merge(build_file_router("", &[("/service-worker.js", SERVICE_WORKER.as_str())]))
}

fn convert_to_route(path: &str) -> &str {
    path.trim_end_matches("index.html")
}

fn compute_hash(content: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(content)
}

/// Serves `files`, a result of [`embed_files`], below `prefix`, under a strict content security
/// policy and with entity tags. `index.html` is served as its directory.
pub fn build_file_router(prefix: &str, files: &[(&str, &'static str)]) -> Router {
    files.iter().fold(Router::new(), |router, (path, content)| {
        let route = format!("{prefix}{}", convert_to_route(path));
        router.route(&route, serve_file(path, content))
    })
}

fn serve_file(file_name: &str, content: &'static str) -> MethodRouter {
    let content_type = match file_name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("json") => "application/json",
        Some("svg") => "image/svg+xml",
        _ => "text/plain; charset=utf-8",
    };
    // The tag is weak because compression changes the bytes.
    let entity_tag = format!("W/\"{:x}\"", compute_hash(content));
    get(async move |request_headers: HeaderMap| -> Response {
        let is_cached =
            request_headers.get(header::IF_NONE_MATCH).is_some_and(|tag| *tag == entity_tag);
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
            (header::ETAG, &entity_tag),
        ];
        if is_cached {
            (StatusCode::NOT_MODIFIED, headers).into_response()
        } else {
            (headers, content).into_response()
        }
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    #[test]
    fn only_lines_without_code_are_emptied() {
        let script = "// a\n/**\n * b\n */\n/** c */ (d);\n\t/** e */\nf(); // g\n";
        assert_eq!(super::remove_comment_lines(script), "\n\n\n\n/** c */ (d);\n\nf(); // g\n");
    }

    #[test]
    fn spaces_stay_in_literals_and_between_words() {
        for (line, expected) in [
            ("\tconst a = f(b, \"c, d\") ? e - -1 : {};", "const a=f(b,\"c, d\")?e - -1:{};\n"),
            ("a = `b = ${c ? d : e}`;", "a=`b = ${c ? d : e}`;\n"),
            ("a = /b = \"/, c;", "a=/b = \"/, c;\n"),
            ("a = \"\\\" = \", b;", "a=\"\\\" = \", b;\n"),
        ] {
            assert_eq!(super::remove_spaces(line), expected);
        }
        // Each line is read by itself.
        for (path, content) in super::SERVED_FILES.iter() {
            assert!(content.lines().all(|line| line.matches('`').count() % 2 == 0), "{path}");
        }
    }

    /// Adds the script at `path` to `paths`, with all that it imports statically.
    fn collect_imports(path: String, paths: &mut BTreeSet<String>) {
        let file = super::FILES.iter().find(|(other, _)| *other == path);
        let (_, script) = file.unwrap_or_else(|| panic!("{path} is not in FILES"));
        if !paths.insert(path.clone()) {
            return;
        }
        let directory = &path[..path.rfind('/').unwrap()];
        for start in [" from \"", "import \""] {
            let names = script.split(start).skip(1).filter_map(|it| it.split('"').next());
            for name in names.filter(|it| it.ends_with(".js")) {
                let directory = if name.starts_with("../") { "" } else { directory };
                collect_imports(format!("{directory}{}", name.trim_start_matches('.')), paths);
            }
        }
    }

    /// A link may open any view first. The other views load after it is shown.
    #[test]
    fn first_load_of_each_view_is_under_100_kb() {
        for (script, _) in super::FILES.iter().filter(|(path, _)| path.ends_with(".js")) {
            let mut paths = BTreeSet::new();
            collect_imports("/main.js".into(), &mut paths);
            collect_imports(script.to_string(), &mut paths);
            let is_loaded = |path: &str| !path.ends_with(".js") || paths.contains(path);
            let files = super::SERVED_FILES.iter().filter(|(path, _)| is_loaded(path));
            let size_bytes = files.map(|(_, content)| content.len()).sum::<usize>()
                + super::SERVICE_WORKER.len();
            println!("{script}: {size_bytes} bytes");
            assert!(size_bytes < 100_000, "the first load with {script} is {size_bytes} bytes");
        }
    }
}
